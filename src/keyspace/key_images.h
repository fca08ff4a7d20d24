// The keyspace's part in giving a logger whole keys (L8).
#pragma once

#include <memory>

#include "base/slots.h"
#include "replication/key_images.h"

namespace quorate::keyspace {

class Keyspace;

// This is Dataset::key_images. The result must not outlive the keyspace.
std::unique_ptr<replication::KeyImages> track_images(Keyspace& data, SlotSet skipped);

}  // namespace quorate::keyspace
