// Encodes a message from one list of its fields, so that writing and reading cannot disagree:
//   struct Ack { Round round; Offset end; QUORATE_FIELDS(round, end) };
// Handles integers, enums, ids, strings, optionals, vectors, variants and structs that list their fields.
//
// A struct carries its length, so it may gain fields at the end of its list. A reader skips the fields that
// it does not know, and gives those that are missing their defaults. Never reorder, retype or remove a field,
// nor an alternative of a variant. docs/dev/protocol.md says when a new field also needs a new protocol
// level.
#pragma once

#include <optional>
#include <tuple>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"

#define QUORATE_FIELDS(...)                       \
  auto fields() { return std::tie(__VA_ARGS__); } \
  auto fields() const { return std::tie(__VA_ARGS__); }

// The same for a struct that will never gain a field. It carries no length.
#define QUORATE_FIXED_FIELDS(...) \
  using FixedFields = void;       \
  QUORATE_FIELDS(__VA_ARGS__)

namespace quorate {

// In files of format 1 no struct has a length. One that was stored then says how many fields it had, as
// `kFormat1Fields`, and may define `void complete_format_1()` to work out its newer fields from those.
enum class Layout { kSized, kFormat1 };

namespace codec_detail {

template <typename T, template <typename...> class Template>
inline constexpr bool kIs = false;
template <template <typename...> class Template, typename... Args>
inline constexpr bool kIs<Template<Args...>, Template> = true;

template <typename T>
concept Fixed = requires {
  typename T::FixedFields;
};

// A number written with a needless second byte. Every value of format 1 begins with a number, and none so.
inline constexpr std::string_view kSizedMark{"\x80\x00", 2};

// Fills in the byte at `start` with the length of what follows it, and makes room if that takes more.
void close_struct(std::string& bytes, std::size_t start);

}  // namespace codec_detail

template <typename T>
void encode(ByteWriter& out, const T& value) {
  using codec_detail::kIs;
  if constexpr (requires { value.fields(); }) {
    const std::size_t start = out.bytes().size();
    if constexpr (!codec_detail::Fixed<T>) out.varint(0);
    std::apply([&](const auto&... field) { (encode(out, field), ...); }, value.fields());
    if constexpr (!codec_detail::Fixed<T>) codec_detail::close_struct(out.bytes(), start);
  } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    out.varint(static_cast<std::uint64_t>(value));
  } else if constexpr (std::is_convertible_v<T, std::string_view>) {
    out.string(value);
  } else if constexpr (kIs<T, Strong> || std::is_same_v<T, Offset>) {
    out.varint(value.value);
  } else if constexpr (std::is_same_v<T, Position>) {
    encode(out, value.tenure);
    encode(out, value.offset);
  } else if constexpr (kIs<T, std::optional>) {
    out.varint(value.has_value());
    if (value) encode(out, *value);
  } else if constexpr (kIs<T, std::vector>) {
    out.varint(value.size());
    for (const auto& item : value) encode(out, item);
  } else if constexpr (kIs<T, std::variant>) {
    out.varint(value.index());
    std::visit([&](const auto& held) { encode(out, held); }, value);
  } else if constexpr (std::is_empty_v<T>) {
    out.varint(0);  // The length of a struct with no fields yet.
  } else {
    static_assert(std::has_unique_object_representations_v<T>, "list this type's fields");
    out.fixed(value);
  }
}

template <Layout layout = Layout::kSized, typename T>
void decode(ByteReader& in, T& value);

namespace codec_detail {

template <Layout layout, typename T>
void decode_fields(ByteReader& in, T& value) {
  if constexpr (Fixed<T>) {
    std::apply([&](auto&... field) { (decode<layout>(in, field), ...); }, value.fields());
  } else if constexpr (layout == Layout::kSized) {
    ByteReader body(in.string());
    std::apply([&](auto&... field) { ((body.left() > 0 ? decode(body, field) : void()), ...); },
               value.fields());
    if (!body.ok()) in.fail();
  } else if constexpr (requires { T::kFormat1Fields; }) {
    [&]<std::size_t... I>(std::index_sequence<I...>) {
      (decode<layout>(in, std::get<I>(value.fields())), ...);
    }
    (std::make_index_sequence<T::kFormat1Fields>());
    if constexpr (requires { value.complete_format_1(); }) value.complete_format_1();
  } else {
    in.fail();
  }
}

}  // namespace codec_detail

// `value` must hold its defaults. A type may also define `bool valid() const`; decoding fails when that is
// false.
template <Layout layout, typename T>
void decode(ByteReader& in, T& value) {
  using codec_detail::kIs;
  if constexpr (requires { value.fields(); }) {
    codec_detail::decode_fields<layout>(in, value);
    if constexpr (requires { value.valid(); }) {
      if (!value.valid()) in.fail();
    }
  } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    const std::uint64_t number = in.varint();
    value = static_cast<T>(number);
    if (static_cast<std::uint64_t>(value) != number) in.fail();
  } else if constexpr (std::is_convertible_v<T, std::string_view>) {
    value = in.string();
  } else if constexpr (kIs<T, Strong> || std::is_same_v<T, Offset>) {
    decode(in, value.value);
  } else if constexpr (std::is_same_v<T, Position>) {
    decode(in, value.tenure);
    decode(in, value.offset);
  } else if constexpr (kIs<T, std::optional>) {
    value.reset();
    if (in.varint() != 0) decode<layout>(in, value.emplace(typename T::value_type{}));
  } else if constexpr (kIs<T, std::vector>) {
    value.clear();
    const std::uint64_t count = in.varint();
    if (count > in.left()) in.fail();
    for (std::uint64_t i = 0; i < count && in.ok(); ++i) decode<layout>(in, value.emplace_back());
  } else if constexpr (kIs<T, std::variant>) {
    const std::uint64_t index = in.varint();
    const bool known = [&]<std::size_t... I>(std::index_sequence<I...>) {
      return ((index == I && (decode<layout>(in, value.template emplace<I>()), true)) || ...);
    }
    (std::make_index_sequence<std::variant_size_v<T>>());
    if (!known) in.fail();
  } else if constexpr (!std::is_empty_v<T>) {
    value = in.fixed<T>();
  } else if constexpr (layout == Layout::kSized) {
    in.string();
  }
}

template <typename T>
std::string encoded(const T& value) {
  std::string bytes;
  ByteWriter out(bytes);
  encode(out, value);
  return bytes;
}

// The value that `bytes` holds, with nothing left over. Its string_view fields point into `bytes`.
template <typename T, Layout layout = Layout::kSized>
std::optional<T> decoded(std::string_view bytes) {
  ByteReader in(bytes);
  T value{};
  decode<layout>(in, value);
  return in.done() ? std::optional<T>(std::move(value)) : std::nullopt;
}

// Whether `bytes` begin with an alternative that only a later release's Variant has.
template <typename Variant>
bool is_later_kind(std::string_view bytes) {
  return ByteReader(bytes).varint() >= std::variant_size_v<Variant>;
}

// The next two are for a value in a node's folder, where it may also be of format 1.
template <typename T>
std::string stored(const T& value) {
  std::string bytes(codec_detail::kSizedMark);
  ByteWriter out(bytes);
  encode(out, value);
  return bytes;
}

template <typename T>
std::optional<T> from_stored(std::string_view bytes) {
  using codec_detail::kSizedMark;
  return bytes.starts_with(kSizedMark) ? decoded<T>(bytes.substr(kSizedMark.size()))
                                       : decoded<T, Layout::kFormat1>(bytes);
}

}  // namespace quorate
