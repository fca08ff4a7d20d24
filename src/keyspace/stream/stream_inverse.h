// The effects that would reverse one which a stream is about to undergo, each as its code and its operands.
#pragma once

#include <string>

#include "keyspace/stream/stream_effects.h"

namespace quorate::keyspace {

class Stream;

std::string inverse(const Stream& stream, const stream_effects::Append& effect);
std::string inverse(const Stream& stream, const stream_effects::Erase& effect);
std::string inverse(const Stream& stream, const stream_effects::EraseThrough& effect);
std::string inverse(const Stream& stream, const stream_effects::SetHistory& effect);
std::string inverse(const Stream& stream, const stream_effects::SetGroup& effect);
std::string inverse(const Stream& stream, const stream_effects::EraseGroup& effect);
std::string inverse(const Stream& stream, const stream_effects::SetConsumer& effect);
std::string inverse(const Stream& stream, const stream_effects::EraseConsumer& effect);
std::string inverse(const Stream& stream, const stream_effects::SetPending& effect);
std::string inverse(const Stream& stream, const stream_effects::ErasePending& effect);

}  // namespace quorate::keyspace
