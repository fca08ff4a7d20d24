// One end of a simulated TCP connection: ordered, with a bounded window, stalled by lost packets, and reset
// when it sends to an end that is gone.
#pragma once

#include <functional>
#include <string>

#include "replication/losses.h"
#include "sim/network.h"

namespace quorate::sim {

// It must outlive the simulation.
class Socket {
 public:
  struct Listener {
    std::function<void()> readable;  // Bytes or the end of the stream have come.
    std::function<void()> writable;  // Fewer bytes are unsent.
  };
  // What the far machine does when the first packet reaches it.
  struct Greeting {
    bool machine_up = false;
    Socket* accepted = nullptr;  // Null if the port is closed.
  };

  Socket(Stage& stage, Network& network, NodeNumber node, std::size_t window)
      : stage_(stage), network_(network), node_(node), window_(window) {}

  void listen(Listener listener) { listener_ = std::move(listener); }
  void connect(NodeNumber to, std::function<Greeting()> greet);

  void queue(std::string_view bytes) {
    unsent_ += bytes;
    queued_ += bytes.size();
  }
  std::uint64_t queued() const { return queued_; }  // Ever.
  std::size_t undelivered() const { return unsent_.size() + in_kernel_.size(); }
  std::size_t unsent() const { return unsent_.size(); }
  replication::PacketCounts packets() const { return packets_; }
  // Hands queued bytes to the kernel, as far as the window allows.
  void flush();
  // Moves what has come to the end of `bytes`. Returns false at the end of the stream.
  bool read(std::string& bytes);

  // The far end gets what the kernel has taken, and then the end of the stream.
  void close();
  // The far end learns nothing until it sends to this one while `answers` says that the machine is up.
  void vanish(std::function<bool()> answers);
  // This end sees the stream end now. So does the far one, unless `silently` is set.
  void reset(bool silently);

 private:
  void try_to_connect(NodeNumber to, std::function<Greeting()> greet, unsigned tries_left);
  void transmit();
  std::size_t readable_bytes();
  void deliver(std::size_t size);
  void end_stream();

  Stage& stage_;
  Network& network_;
  NodeNumber node_;
  std::size_t window_;
  Listener listener_;
  Socket* peer_ = nullptr;
  std::function<bool()> answers_;
  std::uint64_t queued_ = 0;
  std::string unsent_;
  std::string in_kernel_;
  std::string arrived_;
  replication::PacketCounts packets_;
  Duration retransmit_after_{};
  bool seen_first_frame_ = false;
  std::optional<Instant> copy_began_;  // If that frame began a full copy.
  Instant look_again_at_{};
  bool transmitting_ = false;
  bool closed_ = false;    // Its owner is done with it.
  bool owes_end_ = false;  // The far end has yet to hear of that.
  bool ended_ = false;     // Nothing more will arrive.
};

}  // namespace quorate::sim
