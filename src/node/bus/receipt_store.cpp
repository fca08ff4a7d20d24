#include "node/bus/receipt_store.h"

#include "base/bytes.h"
#include "os/entropy.h"

namespace quorate::node {
namespace {

NodeId receipt_owner(NodeId id) {
  for (std::uint8_t& byte : id.bytes) byte = ~byte;
  return id;
}

}  // namespace

ReceiptStore::ReceiptStore(const std::string& ring_folder, const Folder& folder)
    : memory_(ring_folder, folder.path(), receipt_owner(folder.id())),
      ring_(os::entropy() | 1),
      earlier_(memory_.list()) {}

// A run that died in its first save may have left two, and then either will do.
std::optional<cluster::Receipt> ReceiptStore::load() {
  for (const storage::RingId ring : earlier_) {
    const std::string region = memory_.read(ring);
    if (region.size() != sizeof(cluster::Receipt)) continue;
    const auto receipt = quorate::load<cluster::Receipt>(region.data());
    if (receipt.since) return receipt;
  }
  return std::nullopt;
}

void ReceiptStore::save(const cluster::Receipt& receipt) {
  const std::lock_guard lock(mutex_);
  if (removed_) return;
  if (region_.empty()) region_ = memory_.create(ring_, sizeof receipt);
  store(region_.data(), receipt);
  for (const storage::RingId ring : std::exchange(earlier_, {})) memory_.remove(ring);
}

void ReceiptStore::remove() {
  const std::lock_guard lock(mutex_);
  removed_ = true;
  memory_.remove(ring_);
  for (const storage::RingId ring : earlier_) memory_.remove(ring);
}

}  // namespace quorate::node
