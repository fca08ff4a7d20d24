#include <gmock/gmock.h>

#include "replication/feed/reader.h"

namespace quorate::feed {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

class FeedReader : public testing::Test, Reader::Host {
 protected:
  struct Opened {
    std::string node;
    Request request;
  };

  static Cursor at(std::uint64_t offset) {
    const auto time = static_cast<Millis>(offset);
    return {ClusterId(7), {ShardId(0), {Tenure(1), {offset}}}, false, time, time};
  }
  LinkId newest() const { return links_.rbegin()->first; }
  const Opened& asked() const { return links_.rbegin()->second; }
  void hear(LinkId link, const Frame& frame) {
    reader_.received(link, encoded(frame), now_);
    pass(100ms);
  }
  void pass(Duration time) { reader_.tick(now_ += time); }

  const SlotSet low_{0, 9}, high_{10, 19}, both_{0, 19};
  Instant now_{};
  std::map<LinkId, Opened> links_;
  std::size_t batches_ = 0;
  SlotSet lost_;
  Reader reader_{{.seeds = {{"seed", 1}}}, *this};

 private:
  void open(LinkId link, const Address& node, const std::string& request) override {
    links_[link] = {node.host, decoded<Request>(request).value()};
  }
  void close(LinkId link) override { links_.erase(link); }
  void take(const Batch&) override { ++batches_; }
  void lost(const Loss& loss) override { lost_ = lost_ | loss.slots; }
};

TEST_F(FeedReader, TurnsFromASilentPrimaryToItsReplicaAndIgnoresWhatComesLate) {
  reader_.resume(both_, at(1));
  pass(0ms);
  const LinkId first = newest();
  hear(first, Greeting{ClusterId(7), {{"replica", 1}}});
  hear(first, Batch{both_, {}, at(2)});
  pass(1s);
  ASSERT_EQ(links_.size(), 1);
  EXPECT_EQ(asked().node, "replica");
  EXPECT_EQ(asked().request.cluster, ClusterId(7));
  EXPECT_THAT(asked().request.parts, ElementsAre(Part{both_, at(2)}));
  hear(first, Batch{both_, {}, at(3)});
  EXPECT_EQ(batches_, 1);
}

TEST_F(FeedReader, OutwaitsANodeThatNeedsLongForOneEntry) {
  reader_.resume(both_, at(1));
  pass(0ms);
  for (int tries = 0; tries < 5 && batches_ == 0; ++tries) {
    const LinkId link = newest();
    hear(link, Greeting{ClusterId(7)});
    pass(3s);
    hear(link, Batch{both_, {}, at(2)});
    pass(500ms);
  }
  EXPECT_EQ(batches_, 1);
  const LinkId current = newest();
  pass(200ms);
  EXPECT_FALSE(links_.contains(current));
}

TEST_F(FeedReader, AsksForACopyAgainOnlyIfNoneOfItHasCome) {
  reader_.copy(both_);
  pass(0ms);
  hear(newest(), Batch{});
  pass(1s);
  EXPECT_TRUE(lost_.empty());
  hear(newest(), Batch{both_, {{0, "entries"}}});
  pass(5s);
  EXPECT_TRUE(lost_.empty());
  reader_.link_closed(newest(), now_);
  EXPECT_EQ(lost_, both_);
  EXPECT_TRUE(reader_.parts().empty());
}

TEST_F(FeedReader, JoinsItsLinksToOneNodeOnceBothHaveCaughtUp) {
  reader_.resume(both_, at(1));
  pass(0ms);
  const LinkId source = newest();
  hear(source, Referral{{low_, at(1)}, Address{"target", 1}});
  hear(newest(), Batch{low_, {}, at(5)});
  hear(source, Referral{{high_, at(2)}, Address{"target", 1}});
  hear(newest(), Batch{high_, {}, at(2)});
  EXPECT_EQ(links_.size(), 2);
  hear(newest(), Batch{high_, {}, at(6)});
  ASSERT_EQ(links_.size(), 1);
  EXPECT_EQ(asked().node, "target");
  EXPECT_THAT(asked().request.parts, UnorderedElementsAre(Part{low_, at(5)}, Part{high_, at(6)}));
}

TEST_F(FeedReader, DropsALinkThatSendsOtherSlots) {
  reader_.resume(low_, at(1));
  pass(0ms);
  const LinkId first = newest();
  hear(first, Batch{both_, {}, at(2)});
  EXPECT_EQ(batches_, 0);
  EXPECT_FALSE(links_.contains(first));
  EXPECT_THAT(reader_.parts(), ElementsAre(Part{low_, at(1)}));
}

}  // namespace
}  // namespace quorate::feed
