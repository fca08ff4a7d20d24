#include <gtest/gtest.h>

#include "tools/migrate/servers.h"

namespace quorate::migrate {
namespace {

TEST(Sightings, ADeadNodeThatIsBeingDialledIsNotUpUntilItAnswers) {
  const Address address = *Address::parse("127.0.0.1:7000");
  Sightings sightings;
  EXPECT_TRUE(sightings.is_up({.address = address, .failed = false, .last_pong = "1000"}));
  EXPECT_FALSE(sightings.is_up({.address = address, .failed = true, .last_pong = "1000"}));
  EXPECT_FALSE(sightings.is_up({.address = address, .failed = false, .last_pong = "1000"}));
  EXPECT_TRUE(sightings.is_up({.address = address, .failed = false, .last_pong = "5000"}));
}

}  // namespace
}  // namespace quorate::migrate
