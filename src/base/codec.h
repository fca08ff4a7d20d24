// Encodes a message from one list of its fields, so that writing and reading cannot disagree:
//   struct Ack { Round round; Offset end; QUORATE_FIELDS(round, end) };
// Handles integers, enums, ids, strings, optionals, vectors, variants and structs that list their fields.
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

namespace quorate {
namespace codec_detail {

template <typename T, template <typename...> class Template>
inline constexpr bool kIs = false;
template <template <typename...> class Template, typename... Args>
inline constexpr bool kIs<Template<Args...>, Template> = true;

}  // namespace codec_detail

template <typename T>
void encode(ByteWriter& out, const T& value) {
  using codec_detail::kIs;
  if constexpr (requires { value.fields(); }) {
    std::apply([&](const auto&... field) { (encode(out, field), ...); }, value.fields());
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
  } else if constexpr (!std::is_empty_v<T>) {
    static_assert(std::has_unique_object_representations_v<T>, "list this type's fields");
    out.fixed(value);
  }
}

// A type may also define `bool valid() const`; decoding fails when that is false.
template <typename T>
void decode(ByteReader& in, T& value) {
  using codec_detail::kIs;
  if constexpr (requires { value.fields(); }) {
    std::apply([&](auto&... field) { (decode(in, field), ...); }, value.fields());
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
    if (in.varint() != 0) decode(in, value.emplace(typename T::value_type{}));
  } else if constexpr (kIs<T, std::vector>) {
    value.clear();
    const std::uint64_t count = in.varint();
    if (count > in.left()) in.fail();
    for (std::uint64_t i = 0; i < count && in.ok(); ++i) decode(in, value.emplace_back());
  } else if constexpr (kIs<T, std::variant>) {
    const std::uint64_t index = in.varint();
    const bool known = [&]<std::size_t... I>(std::index_sequence<I...>) {
      return ((index == I && (decode(in, value.template emplace<I>()), true)) || ...);
    }
    (std::make_index_sequence<std::variant_size_v<T>>());
    if (!known) in.fail();
  } else if constexpr (!std::is_empty_v<T>) {
    value = in.fixed<T>();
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
template <typename T>
std::optional<T> decoded(std::string_view bytes) {
  ByteReader in(bytes);
  T value{};
  decode(in, value);
  return in.done() ? std::optional<T>(std::move(value)) : std::nullopt;
}

}  // namespace quorate
