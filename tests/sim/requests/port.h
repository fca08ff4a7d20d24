// A node's end of a client's connection. It stands for the kernel, which takes input while the node is busy
// or paused.
#pragma once

#include "net/medium.h"
#include "net/stream.h"
#include "sim/gateway/wire.h"
#include "sim/thread.h"

namespace quorate::sim::requests {

class Port final : public net::Medium, gateway::SocketUser {
 public:
  Port(gateways::Wire& wire, Thread& thread) : wire_(wire), thread_(thread) { wire.user = this; }
  Port(const Port&) = delete;
  // The process has ended.
  void vanish() {
    if (wire_.user != this) return;
    wire_.reset();
    wire_.user = nullptr;
  }

  bool is_new() const { return stream_ == nullptr && !closed_; }
  bool is_closed() const { return closed_; }
  void open(net::Stream& stream) { (stream_ = &stream)->open(*this); }

  // Hands the stream some of what has come, as one read of a socket does.
  void read(Random& random) {
    if (!has_news()) return;
    if (!input_.empty()) {
      const std::string bytes =
          input_.substr(0, random.chance(0.9) ? input_.size() : 1 + random.below(input_.size()));
      input_.erase(0, bytes.size());
      deliver(*stream_, bytes);
    } else {
      broken_ ? reset(*stream_) : deliver(*stream_, {});
    }
  }
  bool has_news() const { return stream_ != nullptr && is_reading(*stream_) && (!input_.empty() || ended_); }
  void send() {
    if (stream_ != nullptr) flush(*stream_);
  }

 private:
  std::size_t on_input(std::string_view bytes) override {
    input_ += bytes;
    return wake(), bytes.size();
  }
  void on_end_of_input() override { ended_ = true, wake(); }
  void on_broken(std::string_view /*why*/) override { ended_ = broken_ = true, wake(); }

  void wake() override { thread_.wake(); }
  void write(std::string_view bytes) override {
    if (wire_.user != this) return;
    wire_.output().append(bytes);
    wire_.flush();
  }
  // The wire has no half-close, so nothing more can come either.
  void end_output() override {
    if (wire_.user == this) wire_.finish();
    on_end_of_input();
  }
  void close() override {
    if (wire_.user == this) wire_.finish();
    stream_ = nullptr;
    closed_ = true;
  }
  std::size_t unread() const override { return input_.size(); }
  bool peer_has_closed() const override { return ended_; }

  gateways::Wire& wire_;
  Thread& thread_;
  net::Stream* stream_ = nullptr;
  std::string input_;
  bool ended_ = false;
  bool broken_ = false;
  bool closed_ = false;
};

}  // namespace quorate::sim::requests
