// A shard keeps a write's reply until a later request of its session shows that it was delivered. A session
// may stay idle or go on at another shard, so the forwarder sends such a request itself: a receipt. It is a
// GATEWAY CANCEL under a new number, which does nothing but bring the session's floor.
#include "base/testing.h"
#include "gateway/forwarding/forwarder.h"

namespace quorate::gateway {

// Later requests of a busy session do the same, so a receipt waits for the next tending.
void Forwarder::note_delivery(const Request& request, std::size_t bytes) {
  const Request::Progress& progress = request.progress;
  Session::Kept& kept = request.session->kept[progress.shard];
  if (progress.floor > kept.through) kept.bytes = 0;
  kept.through = std::max(kept.through, progress.sequence);
  kept.bytes += bytes;
  if (kept.bytes < options_.receipt_after_bytes || request.origin->is_internal) return;
  const auto [receipt, fresh] = receipts_.try_emplace({request.session->id(), progress.shard});
  if (fresh) assign(receipt->second, request.origin->profile->login, request.origin->profile->protocol);
  receipt->second.session = request.session;
}

Request& Forwarder::empty_write(Origin& origin, ShardIndex shard) {
  Request& request = blank();
  request.origin = &origin;
  request.kind = Request::Kind::kWrite;
  request.pinned_shard = shard;
  request.argument_count = 2;
  request.arguments = "$7\r\nGATEWAY\r\n$6\r\nCANCEL\r\n";
  return request;
}

void Forwarder::send_receipts() {
  for (auto next = receipts_.begin(); next != receipts_.end();) {
    const auto entry = next++;
    Receipt& receipt = entry->second;
    const ShardIndex shard = entry->first.second;
    Session::Kept& kept = receipt.session->kept[shard];
    if (receipt.requests() > 0) continue;
    if (kept.bytes < options_.receipt_after_bytes) {
      assign(receipt, nullptr, {});
      receipts_.erase(entry);
    } else if (receipt.session->floor() > kept.through) {
      QUORATE_PROBE("a gateway sends a receipt");
      kept.bytes = 0;
      Request& request = empty_write(receipt, shard);
      request.session = receipt.session;
      request.progress.sequence = request.session->take_number();
      request.progress.stamp = stamp();
      submit(request);
    }
  }
  send_submitted(now_);
}

}  // namespace quorate::gateway
