#include "net/resolver.h"

#include <gtest/gtest.h>

#include <semaphore>

#include "os/clock.h"

namespace quorate::net {
namespace {

TEST(Resolver, AConnectionWaitsForAnOldAnswerToBeRenewedButADatagramDoesNot) {
  std::counting_semaphore<> answers(0);
  Resolver resolver([&] { answers.release(); });
  const Address name{"localhost", 7000};
  resolver.learn(name);
  ASSERT_TRUE(answers.try_acquire_for(60s));

  const Instant now = os::now(), later = now + 1h;
  EXPECT_FALSE(resolver.find_fresh(name, later));
  EXPECT_TRUE(resolver.find(name, now));
  ASSERT_TRUE(answers.try_acquire_for(60s));
  EXPECT_TRUE(resolver.find_fresh(name, now));
}

}  // namespace
}  // namespace quorate::net
