#include "tools/bench/connection.h"

namespace quorate::tools::bench {
namespace {

constexpr std::size_t kLongestAnswer = 1 << 30;

// Appends the tokens of one whole reply. False if it has not all arrived.
bool read_flat(std::string_view& input, std::vector<resp::Token>& tokens) {
  for (std::int64_t left = 1; left > 0; --left) {
    resp::Token& token = tokens.emplace_back();
    const resp::ReadStatus status = resp::read_token(input, token);
    if (status == resp::ReadStatus::kMalformed) throw client::ConnectionError("the answer is not RESP");
    if (status == resp::ReadStatus::kIncomplete) return false;
    if (token.aggregate()) left += token.integer;
  }
  return true;
}

bool read_answer(std::string_view& input, unsigned replies, bool waits, std::vector<resp::Token>& tokens,
                 Answer& answer) {
  std::string_view left = input;
  std::string_view first_error;
  for (unsigned reply = 0; reply < replies; ++reply) {
    tokens.clear();
    if (!read_flat(left, tokens)) return false;
    if (first_error.empty() && tokens.front().type == resp::Type::kError) first_error = tokens.front().text;
  }
  const std::size_t size = tokens.size();
  if (waits && !read_flat(left, tokens)) return false;
  answer = {std::span(tokens).first(size), tokens.front().type == resp::Type::kError ? first_error : "",
            waits ? tokens.back().integer : 0};
  input = left;
  return true;
}

}  // namespace

Connection::Connection(client::Stream stream, std::string greeting, unsigned greeting_replies, Instant now)
    : stream_(std::move(stream)),
      output_(std::move(greeting)),
      greeting_replies_(greeting_replies),
      busy_since_(now) {}

void Connection::add(const Operation& operation, bool waits, Instant now) {
  batch_.push_back(operation);
  waits_ = waits;
  busy_since_ = now;
}

void Connection::flush() {
  while (written_ < output_.size()) {
    const std::size_t size = stream_.write(std::string_view(output_).substr(written_));
    if (size == 0) return;
    written_ += size;
  }
  output_.clear();
  written_ = 0;
}

void Connection::receive(Scratch& scratch, Listener& listener) {
  do {
    const std::size_t size = stream_.read(scratch.input.data(), scratch.input.size());
    if (size == 0) return;
    std::string_view input(scratch.input.data(), size);
    const bool continued = !partial_.empty();
    if (continued) input = partial_.append(input);
    consume(input, scratch, listener);
    if (continued) {
      partial_.erase(0, partial_.size() - input.size());
    } else {
      partial_.assign(input);
    }
    if (partial_.size() > (idle() ? 0 : kLongestAnswer))
      throw client::ConnectionError("an answer that was not asked for");
  } while (!idle());
}

void Connection::consume(std::string_view& input, Scratch& scratch, Listener& listener) {
  Answer answer;
  for (; greeting_replies_ > 0; --greeting_replies_) {
    if (!read_answer(input, 1, false, scratch.tokens, answer)) return;
    if (!answer.error.empty()) throw client::ConnectionError(std::string(answer.error));
  }
  while (answered_ < batch_.size()) {
    Operation& operation = batch_[answered_];
    if (!read_answer(input, operation.replies, waits_ && operation.write(), scratch.tokens, answer)) return;
    ++answered_;
    listener.answered(*this, operation, answer);
  }
  batch_.clear();
  answered_ = 0;
}

}  // namespace quorate::tools::bench
