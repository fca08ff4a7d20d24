// Deals items out over messages that each fill a datagram, so that a loss costs only that one.
#pragma once

#include <vector>

#include "cluster/wire/fragments.h"

namespace quorate::cluster {

template <typename Kind>
class Packer {
 public:
  // Each message begins as a copy of `blank`.
  explicit Packer(Kind blank = {})
      : blank_(std::move(blank)), room_(kMaxBody - 16 - encoded(blank_).size()) {}

  template <typename Element>
  void add(std::vector<Element> Kind::*list, const Element& element) {
    add(list, element, encoded(element).size());
  }

  template <typename Element>
  void add(std::vector<Element> Kind::*list, const Element& element, std::size_t size) {
    if (packs_.empty() || used_ + size > room_) {
      packs_.push_back(blank_);
      used_ = 0;
    }
    (packs_.back().*list).push_back(element);
    used_ += size;
  }

  std::vector<Kind>& packs() { return packs_; }

 private:
  const Kind blank_;
  const std::size_t room_;
  std::vector<Kind> packs_;
  std::size_t used_ = 0;
};

}  // namespace quorate::cluster
