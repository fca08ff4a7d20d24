// Moves streams' bytes through io_uring, so that a whole turn of the loop takes one system call.
//
// Of streams, only reads are ever in flight, into buffers that belong to this object. Writes never wait: each
// has ended, in full or in part, when the call that submitted it returns, so streams keep their own output
// buffers.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

struct io_uring;
struct io_uring_buf_ring;
struct io_uring_sqe;

namespace quorate::net {

class Stream;

// For the thread that made it.
class Uring {
 public:
  // `epoll` covers every descriptor that is not a stream. Throws std::system_error if io_uring is forbidden,
  // or the kernel is older than 6.1.
  explicit Uring(int epoll);
  ~Uring();

  std::array<std::span<std::byte>, 2> mappings() const;

  // Each read in flight may post a completion, and no more would fit the ring.
  bool outgrown() const;
  // Ends all reads for good, and returns the streams. What has arrived still waits for dispatch().
  std::vector<Stream*> stop_reading();
  bool reads() const { return reads_; }

  void set_reading(Stream& stream, bool reading);
  // What it has taken from the stream's socket, and not yet begun to hand over.
  std::size_t undelivered(const Stream& stream) const;
  // It may yet hand over input, although the stream wants no more.
  bool is_reading(const Stream& stream) const;
  // Precedes closing the stream's socket.
  void forget(Stream& stream);

  // Queues the stream's output. It must not change until exchange(), which must come next once full().
  void write(Stream& stream);
  bool full() const { return writes_.size() >= kMaxWrites; }
  // Queues a durable write to a file, one at a time. Its end counts as an arrival.
  void write_file(int fd, std::uint64_t at, std::string_view bytes);
  bool has_file_write() const { return file_write_.has_value(); }
  std::optional<int> file_result() const { return file_result_; }
  // Drops that write if it is still queued, and otherwise waits for its end.
  void await_file();
  // Submits what is queued, sleeps until something arrives if asked to, and tells streams what was written.
  void exchange(bool sleep);
  // Hands streams what has arrived. Returns whether the epoll descriptor is ready.
  bool dispatch();
  bool has_arrivals() const { return !arrivals_.empty() || !to_arm_.empty(); }

 private:
  static constexpr std::size_t kMaxWrites = 256;

  struct Reader {
    Stream* stream = nullptr;
    std::uint32_t generation = 0;  // Tells a descriptor's earlier streams from its present one.
    std::uint32_t undelivered = 0;
    bool wanted = false;
    bool armed = false;
  };
  struct Write {
    Stream* stream;
    int size;
    int result;
  };
  struct FileWrite {
    int fd;
    std::uint64_t at;
    std::string_view bytes;
  };
  struct Arrival {
    std::uint64_t tag;
    int result;
    unsigned flags;
  };
  struct alignas(4096) Buffers;

  io_uring_sqe* next_entry();
  void queue_requests();
  Reader* reader_of(const Arrival& arrival);  // None unless it is for a stream that is still open.
  void cancel_read(int fd);
  void enter(bool sleep);
  void collect();
  std::string_view bytes_of(const Arrival& arrival) const;
  void preview(const Arrival& arrival);
  void deliver(const Arrival& arrival);
  void offer_buffer(unsigned id);

  std::unique_ptr<io_uring> ring_;
  std::unique_ptr<Buffers> buffers_;
  unsigned enter_flags_ = 0;
  int epoll_;
  bool epoll_armed_ = false;
  std::vector<Reader> readers_;  // By descriptor.
  bool reads_ = true;
  std::size_t reads_in_flight_ = 0;
  std::deque<int> to_arm_;
  std::vector<std::uint64_t> to_cancel_;
  std::vector<Write> writes_;
  std::optional<FileWrite> file_write_;  // Until it is submitted.
  std::optional<int> file_result_;
  std::vector<Arrival> arrivals_;
};

}  // namespace quorate::net
