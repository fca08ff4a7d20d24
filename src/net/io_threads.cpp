#include "net/io_threads.h"

#include "base/prefetch.h"
#include "net/stream.h"
#include "net/uring.h"
#include "os/socket.h"

namespace quorate::net {
namespace {

// A longer write costs the loop about as much to copy as to make.
constexpr std::size_t kLargestLentWrite = 32 << 10;
constexpr std::size_t kReportsPerPreview = 32;
constexpr std::size_t kBytesToPrefetch = 256;

Loan& loan_of(const IoThread::Batch::Item& item) { return static_cast<Loan&>(*item.socket); }

}  // namespace

IoThreads::~IoThreads() { send_orders(); }

void IoThreads::set_count(unsigned count) {
  try {
    while (threads_.size() < std::min(count, kMost)) threads_.push_back(std::make_unique<IoThread>(loop_));
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): those that it has will do.
  }
  count_ = std::min<std::size_t>(count, threads_.size());
}

std::vector<int> IoThreads::ids() const {
  std::vector<int> ids;
  for (const auto& thread : threads_) ids.push_back(thread->id());
  return ids;
}

unsigned IoThreads::thread_for(const Stream& stream) const {
  return count_ == 0 ? kMost : stream.fd() % count_;
}

void IoThreads::lend(Stream& stream) {
  Loan& loan = loans_.emplace_front();
  loan.place = loans_.begin();
  loan.fd = stream.fd();
  loan.stream = &stream;
  loan.thread = thread_for(stream);
  stream.loan_ = &loan;
  leaving_.push_back(&loan);
}

void IoThreads::recall(Stream& stream) {
  Loan& loan = *stream.loan_;
  if (loan.phase == Loan::Phase::kLeaving) {
    loan.stream = nullptr;
    stream.loan_ = nullptr;
  } else if (std::exchange(loan.phase, Loan::Phase::kReturning) == Loan::Phase::kAway) {
    order(loan, Step::kEnd);
  }
}

void IoThreads::close(Stream& stream) {
  recall(stream);
  if (Loan* const loan = std::exchange(stream.loan_, nullptr)) {
    loan->stream = nullptr;
    loan->closed = std::move(stream.socket_);
  }
}

std::size_t IoThreads::unread(const Stream& stream) const {
  Loan& loan = *stream.loan_;
  const std::lock_guard lock(loan.reading);
  return loan.bytes_read - loan.bytes_delivered + os::unread_bytes(loan.fd);
}

bool IoThreads::write(Stream& stream) {
  Loan& loan = *stream.loan_;
  if (loan.phase != Loan::Phase::kAway || stream.unsent() > kLargestLentWrite) return false;
  const std::string_view bytes = stream.begin_write();
  if (bytes.empty()) return true;
  stream.writing_ = true;
  loan.writing = bytes.size();
  orders_[loan.thread].bytes.append(bytes);
  order(loan, Step::kWrite, bytes.size());
  return true;
}

void IoThreads::order(Loan& loan, Step step, std::size_t size) {
  orders_[loan.thread].items.push_back({&loan, static_cast<int>(size), step});
}

void IoThreads::send_orders() {
  std::erase_if(leaving_, [&](Loan* loan) {
    if (loan->stream == nullptr) return loans_.erase(loan->place), true;
    if (loop_.uring_ && loop_.uring_->is_reading(*loan->stream)) return false;
    loan->phase = Loan::Phase::kAway;
    order(*loan, Step::kBegin);
    return true;
  });
  for (std::size_t i = 0; i < threads_.size(); ++i) {
    if (!orders_[i].items.empty()) threads_[i]->order(orders_[i]);
  }
}

void IoThreads::deliver_reports() {
  for (const auto& thread : threads_) {
    thread->collect(reports_);
    const char* bytes = reports_.bytes.data();
    for (std::span<const Batch::Item> rest = reports_.items; !rest.empty();) {
      const auto some = rest.first(std::min(rest.size(), kReportsPerPreview));
      rest = rest.subspan(some.size());
      preview(some, bytes);
      for (const Batch::Item& report : some) deliver(report, bytes);
    }
    reports_.items.clear();
    reports_.bytes.clear();
  }
}

void IoThreads::preview(std::span<const Batch::Item> reports, const char* bytes) {
  for (const Batch::Item& report : reports) prefetch(&loan_of(report).stream);
  for (const Batch::Item& report : reports) prefetch_bytes(loan_of(report).stream, kBytesToPrefetch);
  for (const Batch::Item& report : reports) {
    if (report.step != Step::kRead || report.size <= 0) continue;
    const std::string_view input(std::exchange(bytes, bytes + report.size), report.size);
    prefetch_bytes(input.data(), std::min(input.size(), kBytesToPrefetch));
    if (Stream* const stream = loan_of(report).stream) stream->preview(input);
  }
}

void IoThreads::deliver(const Batch::Item& report, const char*& bytes) {
  Loan& loan = loan_of(report);
  if (report.step == Step::kEnd) return end(loan);
  const std::size_t size = report.step == Step::kRead ? std::max(report.size, 0) : 0;
  const std::string_view input(std::exchange(bytes, bytes + size), size);
  Stream* const stream = loan.stream;
  if (stream == nullptr) return;
  if (report.step == Step::kWrite) {
    stream->writing_ = false;
    return stream->end_write(loan.writing, report.size);
  }
  if (report.size < 0) return stream->read_failed(-report.size);
  loan.bytes_delivered += size;
  if (loan.thread != thread_for(*stream)) recall(*stream);
  stream->received(input);
}

void IoThreads::end(Loan& loan) {
  if (Stream* const stream = loan.stream) {
    stream->loan_ = nullptr;
    stream->update_watch();
  }
  loans_.erase(loan.place);
}

}  // namespace quorate::net
