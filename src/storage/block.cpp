#include "storage/block.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "base/bytes.h"

namespace quorate::storage {
namespace {

constexpr std::string_view kMagic = "QBLK";
constexpr std::size_t kReadAhead = 256 << 10;

// Every later version keeps this header, so that an earlier one can tell a newer file from a damaged one.
struct Header {
  std::uint32_t magic;
  std::uint32_t version;
  std::uint64_t size;
  std::uint64_t position;
  std::uint64_t mark;
  std::uint64_t checksum;
};

static_assert(sizeof(Header) == kBlockHeaderBytes);

std::uint64_t hash(std::span<const std::string_view> parts) {
  if (parts.size() == 1) return XXH3_64bits(parts[0].data(), parts[0].size());
  XXH3_state_t state;
  XXH3_INITSTATE(&state);
  XXH3_64bits_reset(&state);
  for (const std::string_view part : parts) XXH3_64bits_update(&state, part.data(), part.size());
  return XXH3_64bits_digest(&state);
}

std::uint64_t checksum(const Header& header, std::span<const std::string_view> payload, std::uint64_t salt) {
  return XXH3_64bits_withSeed(&header, offsetof(Header, checksum), salt) ^ hash(payload);
}

}  // namespace

std::string block_header(std::uint64_t position, std::uint64_t mark,
                         std::span<const std::string_view> payload, std::uint64_t salt) {
  Header header{load<std::uint32_t>(kMagic.data()), kFormatVersion, 0, position, mark};
  for (const std::string_view part : payload) header.size += part.size();
  header.checksum = checksum(header, payload, salt);
  return {reinterpret_cast<const char*>(&header), sizeof header};
}

void BlockBuffer::add(std::uint64_t position, std::uint64_t mark, std::span<const std::string_view> parts,
                      std::uint64_t salt) {
  std::size_t size = sizeof(Header);
  for (const std::string_view part : parts) size += part.size();
  char* const header = extend(size);
  char* end = header + sizeof(Header);
  for (const std::string_view part : parts) end += part.copy(end, part.size());
  block_header({position, mark, {header + sizeof(Header), end}}, salt).copy(header, sizeof(Header));
}

char* BlockBuffer::extend(std::size_t bytes) {
  if (const std::size_t needed = at_ % kPageBytes + size_ + bytes; needed > capacity_) {
    const std::string_view held = this->bytes();
    capacity_ = std::max({needed, 2 * capacity_, kPageBytes});
    const Pages old = std::exchange(memory_, allocate_pages(capacity_));
    held.copy(start(), size_);
  }
  return start() + std::exchange(size_, size_ + bytes);
}

void BlockBuffer::restart(std::uint64_t at) {
  at_ = at;
  size_ = 0;
}

BlockReader::BlockReader(FileSystem& files, const std::string& name, std::uint64_t salt) : salt_(salt) {
  try {
    file_ = files.open(name);
    if (file_) size_ = file_->size();
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) throw;
    missing_ = true;
  }
}

void BlockReader::begin_scan() {
  if (size_ > 0) file_->begin_scan();
}

std::string_view BlockReader::peek(std::size_t size) {
  if (size > size_ - at_) return {};
  if (at_ + size > buffer_at_ + buffer_.size()) {
    const std::size_t held = buffer_.erase(0, at_ - buffer_at_).size();
    buffer_.resize(std::min(std::max(size, kReadAhead), size_ - at_));
    buffer_at_ = at_;
    buffer_.resize(held + file_->read(at_ + held, std::span(buffer_).subspan(held)));
  }
  const std::string_view bytes = std::string_view(buffer_).substr(at_ - buffer_at_, size);
  return bytes.size() == size ? bytes : std::string_view();
}

bool BlockReader::at_block(std::uint64_t position) {
  const std::string_view head = peek(sizeof(Header));
  return head.starts_with(kMagic) && load<Header>(head.data()).position == position;
}

bool BlockReader::at_blank() { return peek(1).find_first_not_of('\0') == std::string_view::npos; }

std::optional<Block> BlockReader::next() {
  const std::string_view head = peek(sizeof(Header));
  if (!head.starts_with(kMagic)) return std::nullopt;
  const auto header = load<Header>(head.data());
  const std::string_view whole =
      header.size <= size_ ? peek(sizeof header + header.size) : std::string_view();
  if (whole.empty() || header.checksum != checksum(header, {{whole.substr(sizeof header)}}, salt_))
    return std::nullopt;
  if (header.version > kFormatVersion) {
    throw std::runtime_error(fmt::format("this folder has format version {}, and this program reads up to {}",
                                         header.version, kFormatVersion));
  }
  at_ += whole.size();
  return Block{header.position, header.mark, whole.substr(sizeof header)};
}

std::optional<Block> BlockReader::next_in_log() {
  const std::optional<Block> block = next();
  return block && block->position == kPaddingBlock ? next() : block;
}

std::optional<Block> BlockReader::next_after_damage() {
  while (at_ < size_) {
    if (std::optional<Block> block = next()) return block;
    const std::string_view ahead = peek(std::min<std::uint64_t>(size_ - at_, kPageBytes));
    if (ahead.empty()) break;
    at_ += std::min(ahead.size(), ahead.find(kMagic.front(), 1));
  }
  return std::nullopt;
}

}  // namespace quorate::storage
