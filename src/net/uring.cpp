#include "net/uring.h"

#include <liburing.h>
#include <poll.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/testing.h"
#include "net/stream.h"

namespace quorate::net {
namespace {

constexpr unsigned kEntries = 512;
// One call can post a completion for each entry, each buffer and each connection. Those that do not fit need
// the kernel's memory. The ring counts as locked memory on recent kernels, so it is no larger.
constexpr unsigned kCompletions = 16384;
constexpr unsigned kBufferCount = 128;
constexpr std::size_t kMaxReads = kCompletions - 2 * kEntries - kBufferCount;
constexpr unsigned kBufferBytes = 32 << 10;
constexpr std::size_t kMaxRequests = 100;  // Of each kind but writes, in one submission.
constexpr std::size_t kLargestWrite = 1 << 30;
constexpr std::size_t kArrivalsPerTurn = 256;
constexpr std::size_t kKernelsBatch = 20;
constexpr std::size_t kFewestToPreview = 4;

// From Linux 6.15. Without it, the kernel reports an idle node's sleep as a processor waiting for a disk.
constexpr unsigned kHasNoIoWait = 1U << 17;
constexpr unsigned kNoIoWait = 1U << 7;

// A request's tag: its kind, a generation, and a descriptor or an index.
enum Kind : std::uint64_t { kRead, kWrite, kEpoll, kCancel, kFile };
constexpr std::uint32_t kGenerationMask = (1U << 29) - 1;
constexpr std::uint64_t make_tag(Kind kind, std::uint32_t index, std::uint32_t generation = 0) {
  return kind << 61 | std::uint64_t{generation & kGenerationMask} << 32 | index;
}
constexpr Kind kind_of(std::uint64_t tag) { return static_cast<Kind>(tag >> 61); }
constexpr int index_of(std::uint64_t tag) { return static_cast<int>(tag & INT32_MAX); }

void require(int result) {
  if (result < 0) throw std::system_error(-result, std::generic_category(), "setting up io_uring");
}

}  // namespace

struct Uring::Buffers {
  io_uring_buf_ring* ring() { return reinterpret_cast<io_uring_buf_ring*>(offers.data()); }

  std::array<io_uring_buf, kBufferCount> offers{};
  // The odd size spreads the buffers' first lines over the cache's sets.
  std::array<std::array<char, kBufferBytes + 256>, kBufferCount> bytes;
};

Uring::Uring(int epoll) : ring_(std::make_unique<io_uring>()), buffers_(new Buffers), epoll_(epoll) {
  io_uring_params parameters{};
  parameters.cq_entries = kCompletions;
  parameters.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_TASKRUN_FLAG |
                     IORING_SETUP_SUBMIT_ALL | IORING_SETUP_CQSIZE;
  require(io_uring_queue_init_params(kEntries, ring_.get(), &parameters));
  io_uring_buf_reg registration{reinterpret_cast<std::uintptr_t>(buffers_->ring()), kBufferCount};
  const int registered = io_uring_register_buf_ring(ring_.get(), &registration, 0);
  if (registered < 0) io_uring_queue_exit(ring_.get());
  require(registered);
  if (io_uring_register_ring_fd(ring_.get()) == 1) enter_flags_ |= IORING_ENTER_REGISTERED_RING;
  if ((parameters.features & kHasNoIoWait) != 0) enter_flags_ |= kNoIoWait;
  for (unsigned id = 0; id < kBufferCount; ++id) offer_buffer(id);
}

Uring::~Uring() { io_uring_queue_exit(ring_.get()); }

std::array<std::span<std::byte>, 2> Uring::mappings() const {
  const io_uring_sq& queue = ring_->sq;
  return {std::span(static_cast<std::byte*>(queue.ring_ptr), queue.ring_sz),
          std::as_writable_bytes(std::span(queue.sqes, queue.ring_entries))};
}

void Uring::offer_buffer(unsigned id) {
  io_uring_buf& offer = buffers_->offers[buffers_->ring()->tail % kBufferCount];
  offer.addr = reinterpret_cast<std::uintptr_t>(buffers_->bytes[id].data());
  offer.len = kBufferBytes;
  offer.bid = id;
  io_uring_buf_ring_advance(buffers_->ring(), 1);
}

io_uring_sqe* Uring::next_entry() {
  io_uring_sqe* const entry = io_uring_get_sqe(ring_.get());
  QUORATE_CHECK(entry != nullptr);
  return entry;
}

bool Uring::outgrown() const { return reads_in_flight_ >= kMaxReads; }

std::vector<Stream*> Uring::stop_reading() {
  reads_ = false;
  for (const Reader& reader : readers_) {
    if (reader.stream != nullptr) set_reading(*reader.stream, false);
  }
  while (reads_in_flight_ > 0) exchange(false);
  std::vector<Stream*> streams;
  for (const Reader& reader : readers_) {
    if (reader.stream != nullptr) streams.push_back(reader.stream);
  }
  return streams;
}

void Uring::set_reading(Stream& stream, bool reading) {
  const int fd = stream.fd();
  if (std::cmp_greater_equal(fd, readers_.size())) readers_.resize(fd + 1);
  readers_[fd].stream = &stream;
  if (std::exchange(readers_[fd].wanted, reading) == reading) return;
  reading ? to_arm_.push_back(fd) : cancel_read(fd);
}

std::size_t Uring::undelivered(const Stream& stream) const {
  return std::cmp_less(stream.fd(), readers_.size()) ? readers_[stream.fd()].undelivered : 0;
}

bool Uring::is_reading(const Stream& stream) const {
  return std::cmp_less(stream.fd(), readers_.size()) && readers_[stream.fd()].armed;
}

Uring::Reader* Uring::reader_of(const Arrival& arrival) {
  if (kind_of(arrival.tag) != kRead) return nullptr;
  const int fd = index_of(arrival.tag);
  return make_tag(kRead, fd, readers_[fd].generation) == arrival.tag ? &readers_[fd] : nullptr;
}

void Uring::cancel_read(int fd) {
  if (readers_[fd].armed) to_cancel_.push_back(make_tag(kRead, fd, readers_[fd].generation));
}

void Uring::forget(Stream& stream) {
  if (std::cmp_greater_equal(stream.fd(), readers_.size())) return;
  cancel_read(stream.fd());
  Reader& reader = readers_[stream.fd()];
  reader = {.generation = reader.generation + 1};
}

// A write that succeeds in full posts no completion. One that falls short counts as failed, and posts its
// count.
void Uring::write(Stream& stream) {
  const std::string_view bytes = stream.begin_write().substr(0, kLargestWrite);
  if (bytes.empty()) return;
  io_uring_sqe* const entry = next_entry();
  io_uring_prep_send(entry, stream.fd(), bytes.data(), bytes.size(),
                     MSG_NOSIGNAL | MSG_DONTWAIT | MSG_WAITALL);
  entry->flags |= IOSQE_CQE_SKIP_SUCCESS;
  entry->user_data = make_tag(kWrite, writes_.size());
  writes_.push_back({&stream, static_cast<int>(bytes.size()), static_cast<int>(bytes.size())});
}

void Uring::write_file(int fd, std::uint64_t at, std::string_view bytes) {
  file_write_ = {fd, at, bytes};
  file_result_.reset();
}

void Uring::await_file() {
  if (std::exchange(file_write_, std::nullopt)) return;
  for (; !file_result_; collect()) enter(true);
}

void Uring::queue_requests() {
  if (const std::optional<FileWrite> write = std::exchange(file_write_, std::nullopt)) {
    io_uring_sqe* const entry = next_entry();
    io_uring_prep_write(entry, write->fd, write->bytes.data(), write->bytes.size(), write->at);
    entry->rw_flags = QUORATE_BROKEN("N2_write_not_synced") ? 0 : RWF_DSYNC;
    // Starting it on this thread would update the file's time, which waits while ext4's journal hangs.
    entry->flags |= IOSQE_ASYNC;
    entry->user_data = make_tag(kFile, 0);
  }
  for (std::size_t i = 0; i < kMaxRequests && !to_cancel_.empty(); ++i, to_cancel_.pop_back()) {
    io_uring_sqe* const entry = next_entry();
    io_uring_prep_cancel64(entry, to_cancel_.back(), 0);
    entry->user_data = make_tag(kCancel, 0);
  }
  for (std::size_t i = 0; i < kMaxRequests && !to_arm_.empty() && !outgrown(); ++i, to_arm_.pop_front()) {
    const int fd = to_arm_.front();
    Reader& reader = readers_[fd];
    if (!reader.wanted || std::exchange(reader.armed, true)) continue;
    ++reads_in_flight_;
    io_uring_sqe* const entry = next_entry();
    io_uring_prep_recv_multishot(entry, fd, nullptr, 0, 0);
    entry->flags |= IOSQE_BUFFER_SELECT;
    entry->buf_group = 0;
    entry->user_data = make_tag(kRead, fd, reader.generation);
  }
  if (std::exchange(epoll_armed_, true)) return;
  io_uring_sqe* const entry = next_entry();
  io_uring_prep_poll_add(entry, epoll_, POLLIN);
  entry->user_data = make_tag(kEpoll, 0);
}

void Uring::exchange(bool sleep) {
  queue_requests();
  sleep = sleep && !has_arrivals() && to_cancel_.empty();
  enter(sleep);
  // A write counts as done unless it posts a completion, so none may be left unsubmitted or in the kernel's
  // overflow list. Some kernels post every connection's arrival at once, which is more than the ring holds.
  for (collect(); io_uring_sq_ready(ring_.get()) > 0 || io_uring_cq_has_overflow(ring_.get()); collect())
    enter(false);
  // The kernel drops a completion only when it is out of memory, and there is no telling which.
  QUORATE_CHECK(IO_URING_READ_ONCE(*ring_->cq.koverflow) == 0);
  // Failures go last: an owner that hears of one may send on another stream, which must know what it has
  // sent.
  for (const bool failures : {false, true}) {
    for (const Write& write : writes_) {
      if ((write.result < 0) == failures && write.stream->is_open())
        write.stream->end_write(write.size, write.result);
    }
  }
  writes_.clear();
}

// liburing's own calls cannot pass kNoIoWait.
void Uring::enter(bool sleep) {
  io_uring_sq& queue = ring_->sq;
  queue.sqe_head = queue.sqe_tail;
  io_uring_smp_store_release(queue.ktail, queue.sqe_tail);
  io_uring_enter(ring_->enter_ring_fd, io_uring_sq_ready(ring_.get()), sleep ? 1 : 0,
                 IORING_ENTER_GETEVENTS | enter_flags_, nullptr);
}

void Uring::collect() {
  unsigned head = 0;
  unsigned count = 0;
  io_uring_cqe* completion = nullptr;
  io_uring_for_each_cqe(ring_.get(), head, completion) {
    ++count;
    if (kind_of(completion->user_data) == kWrite) {
      writes_.at(index_of(completion->user_data)).result = completion->res;
    } else if (kind_of(completion->user_data) != kCancel) {
      if (kind_of(completion->user_data) == kFile) file_result_ = completion->res;
      if (kind_of(completion->user_data) == kRead && (completion->flags & IORING_CQE_F_MORE) == 0)
        --reads_in_flight_;
      arrivals_.push_back({completion->user_data, completion->res, completion->flags});
      if (Reader* reader = reader_of(arrivals_.back())) reader->undelivered += std::max(completion->res, 0);
    }
  }
  io_uring_cq_advance(ring_.get(), count);
}

bool Uring::dispatch() {
  // The kernel hands over a few arrivals at a time. Taking the rest now makes for larger batches.
  for (std::size_t seen = 0;;) {
    if (arrivals_.size() >= kFewestToPreview) {
      for (const Arrival& arrival : arrivals_) preview(arrival);
    }
    for (const Arrival& arrival : arrivals_) {
      if (kind_of(arrival.tag) == kEpoll) {
        epoll_armed_ = false;
      } else if (kind_of(arrival.tag) == kRead) {
        deliver(arrival);
      }
    }
    seen += std::max<std::size_t>(arrivals_.size(), 1);
    const bool many = arrivals_.size() >= kKernelsBatch;
    arrivals_.clear();
    if (!many || seen >= kArrivalsPerTurn || (IO_URING_READ_ONCE(*ring_->sq.kflags) & IORING_SQ_TASKRUN) == 0)
      break;
    enter(false);
    collect();
  }
  return !epoll_armed_;
}

void Uring::preview(const Arrival& arrival) {
  const Reader* const reader = reader_of(arrival);
  if (reader && (arrival.flags & IORING_CQE_F_BUFFER) != 0) reader->stream->preview(bytes_of(arrival));
}

std::string_view Uring::bytes_of(const Arrival& arrival) const {
  return {buffers_->bytes[arrival.flags >> IORING_CQE_BUFFER_SHIFT].data(),
          static_cast<std::size_t>(arrival.result)};
}

void Uring::deliver(const Arrival& arrival) {
  if (Reader* const reader = reader_of(arrival)) {
    if ((arrival.flags & IORING_CQE_F_MORE) == 0) {
      reader->armed = false;
      to_arm_.push_back(index_of(arrival.tag));
    }
    if (arrival.result >= 0) {
      reader->undelivered -= arrival.result;
      reader->stream->received(bytes_of(arrival));
    } else if (arrival.result != -ENOBUFS && arrival.result != -ECANCELED && arrival.result != -EINTR) {
      reader->stream->read_failed(-arrival.result);
    }
  }
  if ((arrival.flags & IORING_CQE_F_BUFFER) != 0) offer_buffer(arrival.flags >> IORING_CQE_BUFFER_SHIFT);
}

}  // namespace quorate::net
