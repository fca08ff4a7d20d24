// A TCP connection on a Loop, with its buffers and, if wanted, TLS. An idle one owns no buffer.
#pragma once

#include <memory>
#include <string_view>

#include "net/loop.h"
#include "net/receive_buffer.h"

namespace quorate::net {

class Medium;
class TlsSession;
struct HandshakeStep;
struct Loan;

// Output is appended to out() and stays there until it is released. A stream must not be destroyed from
// inside one of its own callbacks.
class Stream : Watcher {
 public:
  static constexpr std::size_t kReadBytes = 64 << 10;
  static constexpr std::size_t kBulkReadBytes = 512 << 10;

  // A bulk stream reads more in a turn, keeps its buffers, and is written before the others.
  Stream(Loop& loop, bool bulk);
  Stream(const Stream&) = delete;
  virtual ~Stream();

  // The socket may still be connecting. Output may have been queued before.
  void open(os::Fd socket, std::unique_ptr<TlsSession> tls);
  void open(Medium& medium) { medium_ = &medium; }
  // For a client, once it is open: the pool, which must outlast the stream, pays for its receive buffer.
  void pay_for_input(memory::ReceivePool& pool) { receive_buffer_.open(fd(), pool); }
  // Closes the socket and frees the buffers. No callback follows.
  void close();
  // It is paused, and no further input is on its way from the socket.
  bool is_still() const;
  // For one that is still, and has no TLS or unsent output: closes it, but gives its socket and its backlog.
  os::Fd detach(std::string& backlog);
  bool is_open() const { return socket_ || medium_ != nullptr; }
  int fd() const { return socket_.get(); }

  resp::Buffer& out() {
    if (out_.capacity() == 0) loop_.lend(out_);
    return out_;
  }
  void release(std::size_t bytes);
  // Appends and releases both. A large `body` is offered to the socket at once, which spares copying it.
  void send(std::string_view head, std::string_view body = {});
  // Tells the peer that no more will come. Call it once nothing is unsent.
  void end_output();
  std::size_t unreleased() const { return out_.size() - released_; }
  bool congested() const { return congested_; }
  std::size_t unsent() const;       // Released or not.
  std::size_t undelivered() const;  // The same, and what the peer has yet to acknowledge.

  // Input that on_input has not consumed.
  std::size_t backlog() const { return in_.size() - consumed_; }
  // Both count bytes of the socket, so that input which TLS has yet to decrypt has its exact place.
  // For on_input: where the input stands once it has consumed that much. It may not go back.
  std::uint64_t position_after(std::size_t consumed);
  std::uint64_t taken_in() const { return all_received_; }
  // Where the input ends that has reached this machine.
  std::uint64_t arrived() const { return all_received_ + unread(); }
  std::size_t unread() const;  // The part of it that the stream has not taken in.
  void offer_backlog();
  void pause_reading(bool paused);
  void narrow_input(std::size_t bytes) { receive_buffer_.narrow(fd(), bytes); }
  bool input_ended() const { return input_ended_; }
  bool peer_has_closed() const;  // It asks the kernel, and so knows before input_ended() does.

  std::size_t buffer_bytes() const { return in_.capacity() + out_.capacity() + tls_bytes(); }
  std::size_t tls_bytes() const;
  // Makes the loop turn again after each write, for an owner that polls unsent().
  void turn_after_writes() { turn_after_writes_ = true; }

 protected:
  // Returns how many bytes it has consumed; the rest is offered again, with whatever follows.
  virtual std::size_t on_input(std::string_view bytes) = 0;
  // TLS has taken input that gives on_input nothing yet, so buffer_bytes() may have changed.
  virtual void on_hidden_input() {}
  // A look at what on_input is about to get, while other streams go first.
  virtual void on_preview(std::string_view /*bytes*/) {}
  // The socket has taken some output, so the owner may release more.
  virtual void on_written() {}
  // The peer will send no more, but may still read.
  virtual void on_end_of_input() { fail(); }
  // The peer has reset the connection, which may be reported more than once. If this returns true, the stream
  // is not broken: it drops its output, and delivers the input that had reached this machine and then its
  // end.
  virtual bool on_reset() { return false; }
  // The connection broke, and is closed.
  virtual void on_broken() = 0;
  // The peer does not speak TLS, or one side does not trust the other. It is still open; on_broken follows.
  virtual void on_tls_failure(std::string_view /*reason*/) {}

  void fail(int error = 0);
  // Input from the socket, or with no bytes its end.
  void received(std::string_view bytes);
  // In on_broken: the errno that broke it, or zero if it ended in another way.
  int error() const { return error_; }

 private:
  friend class Handshakes;
  friend class IoThreads;
  friend class Loop;
  friend class Medium;
  friend class Uring;

  void on_ready(std::uint32_t events) override;
  void read_now();
  bool outlives(int error);
  void read_failed(int error) { outlives(error) ? received({}) : fail(error); }
  void preview(std::string_view bytes) {
    if (in_.empty() && !tls_) on_preview(bytes);
  }
  void deliver(std::string_view bytes);
  std::size_t offer(std::string_view bytes);
  void decrypt(std::string_view bytes);
  void end_handshake_step();
  void take_decrypted(bool succeeded, bool shook_hands);
  void queue_output();
  void write_now();
  std::string_view begin_write();
  void end_write(std::size_t offered, ssize_t result);  // A count, or a negated errno.
  void discard_sent(std::size_t bytes);
  void update_watch();

  Loop& loop_;
  os::Fd socket_;
  std::uint8_t error_ = 0;
  const bool bulk_;
  bool queued_ = false;     // On the loop's list of streams with output.
  bool congested_ = false;  // The kernel takes no more for now.
  bool offering_ = false;   // on_input is reading in_.
  bool writing_ = false;    // An I/O thread has a copy of the start of its output.
  bool paused_ = false;
  bool input_ended_ = false;
  bool turn_after_writes_ = false;
  Loan* loan_ = nullptr;  // While an I/O thread has its socket.
  std::unique_ptr<TlsSession> tls_;
  std::shared_ptr<HandshakeStep> step_;  // While it has the session, `tls_` is an empty one.
  resp::Buffer in_;
  std::size_t consumed_ = 0;
  std::uint64_t all_received_ = 0;
  std::uint64_t all_consumed_ = 0;
  resp::Buffer out_;
  std::size_t sent_ = 0;
  std::size_t released_ = 0;
  ReceiveBuffer receive_buffer_;
  Medium* medium_ = nullptr;  // In place of the socket.
};

}  // namespace quorate::net
