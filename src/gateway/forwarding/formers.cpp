#include "gateway/forwarding/formers.h"

#include <algorithm>

namespace quorate::gateway {
namespace {

void free_finished(std::vector<std::unique_ptr<Former>>& formers) {
  std::erase_if(formers, [](const std::unique_ptr<Former>& former) {
    const bool finished = former->requests() == 0 && (former->ending.gone || former->order.cancels.empty());
    if (finished) LinkPool::leave(*former->profile);
    return finished;
  });
}

}  // namespace

void Formers::note_new_login(Origin& client, const Profile& old) {
  if (client.order.cancels.empty() || client.ending.gone) return;
  if (client.profile != nullptr && old.login->name() == client.profile->login->name()) return;
  Former& former = *client.order.formers.emplace_back(std::make_unique<Former>());
  former.login = old.login;
  former.protocol = old.protocol;
  std::swap(former.order.cancels, client.order.cancels);
  adopt(client);
}

const Former* Formers::awaited_by(const Origin& client, Slot slot, ShardIndex shard) const {
  for (const auto& former : client.order.formers) {
    if (!former->order.cancels.due_before(slot, shard, map_).empty()) return former.get();
  }
  return nullptr;
}

void Formers::tend(SubmitEmptyWrite submit) {
  free_finished(orphans_);
  for (const auto& [id, client] : clients_) {
    free_finished(client->order.formers);
    for (const auto& former : client->order.formers) {
      if (former->requests() == 0 && !former->denied) submit_cancels(*former, submit);
    }
  }
  std::erase_if(clients_, [](const auto& entry) { return entry.second->order.formers.empty(); });
}

void Formers::submit_cancels(Former& former, SubmitEmptyWrite submit) const {
  for (const Slot target : former.order.cancels.targets()) {
    const auto shard = std::ranges::find_if(map_.active(), [&](ShardIndex each) {
      return target < kSlotCount ? map_.owner(target) == each
                                 : target == sessions::Tag::for_shard(map_[each].id);
    });
    if (shard != map_.active().end()) submit({former, *shard, target < kSlotCount ? target : kNoSlot});
  }
}

void Formers::adopt(Origin& client) {
  for (const auto& former : client.order.formers) {
    if (former->profile == nullptr) former->profile = &pool_.join(former->login, former->protocol);
    clients_[client.id] = &client;
  }
}

void Formers::release(Origin& client) {
  for (const auto& former : client.order.formers) LinkPool::leave(*std::exchange(former->profile, nullptr));
  clients_.erase(client.id);
}

void Formers::abandon(Origin& client) {
  for (auto& former : std::exchange(client.order.formers, {})) {
    former->ending.gone = true;
    orphans_.push_back(std::move(former));
  }
  clients_.erase(client.id);
}

}  // namespace quorate::gateway
