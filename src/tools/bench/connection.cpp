#include "tools/bench/connection.h"

#include "client/client.h"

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

Connection::Connection(net::Loop& loop, Listener& listener, unsigned greeting_replies, Instant now)
    : Stream(loop, false), listener_(listener), greeting_replies_(greeting_replies), busy_since_(now) {}

void Connection::add(const Operation& operation, bool waits, Instant now) {
  batch_.push_back(operation);
  waits_ = waits;
  busy_since_ = now;
}

std::size_t Connection::on_input(std::string_view bytes) try {
  const bool was_idle = idle();
  std::string_view left = bytes;
  listener_.heard(*this);
  consume(left);
  if (left.size() > (idle() ? 0 : kLongestAnswer))
    throw client::ConnectionError("an answer that was not asked for");
  if (idle() && !was_idle) listener_.became_idle(*this);
  return bytes.size() - left.size();
} catch (const client::ConnectionError& error) {
  give_up(error.what());
  return 0;
}

void Connection::on_broken() {
  give_up(error() == 0 ? "the connection was closed" : std::generic_category().message(error()));
}

void Connection::give_up(std::string_view cause) {
  close();
  listener_.broke(*this, cause);
}

void Connection::consume(std::string_view& input) {
  Answer answer;
  for (; greeting_replies_ > 0; --greeting_replies_) {
    if (!read_answer(input, 1, false, listener_.tokens, answer)) return;
    if (!answer.error.empty()) throw client::ConnectionError(std::string(answer.error));
  }
  while (answered_ < batch_.size()) {
    Operation& operation = batch_[answered_];
    if (!read_answer(input, operation.replies, waits_ && operation.write(), listener_.tokens, answer)) return;
    ++answered_;
    listener_.answered(*this, operation, answer);
  }
  batch_.clear();
  answered_ = 0;
}

}  // namespace quorate::tools::bench
