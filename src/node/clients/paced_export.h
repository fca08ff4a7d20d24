// A connection's export, with the pace at which a backup may read it.
#pragma once

#include <memory>

#include "net/stream.h"
#include "replication/export.h"

namespace quorate::node {

class PacedExport {
 public:
  explicit PacedExport(std::shared_ptr<replication::Export> source) : source_(std::move(source)) {}

  replication::Export& source() const { return *source_; }
  void replied(std::size_t bytes) {
    replied_ += bytes;
    pace_.took_step(bytes);
  }
  // As BulkPace::waits_until. A reply that still waits for its round is in no queue of the network.
  std::optional<Instant> waits_until(const net::Stream& connection, Instant now) {
    const auto all_but = [this](std::uint64_t bytes) { return replied_ - std::min(replied_, bytes); };
    return pace_.waits_until(source_->urgency(),
                             {now, all_but(connection.unreleased()), all_but(connection.undelivered())});
  }

 private:
  std::shared_ptr<replication::Export> source_;
  replication::BulkPace pace_;
  std::uint64_t replied_ = 0;
};

}  // namespace quorate::node
