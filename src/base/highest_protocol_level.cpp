// Alone in its file, so that a test can link a later level in its place.
#include "base/protocol.h"

quorate::ProtocolLevel quorate::highest_protocol_level() { return kFifthProtocolLevel; }
