// Between protobuf's messages and our bytes, times and enums.
#pragma once

#include <google/protobuf/message_lite.h>

#include <algorithm>
#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace harborline::schema {

inline Bytes serialize(const google::protobuf::MessageLite& message) {
  Bytes bytes(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(bytes.data());
  return bytes;
}

template <class Message>
std::optional<Message> parse(ByteView bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return std::nullopt;
  return message;
}

// For `bytes` fields.
inline ByteView bytes_in(const std::string& field) {
  return {reinterpret_cast<const std::uint8_t*>(field.data()), field.size()};
}
inline std::string field_of(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

// The bound leaves room to add and subtract times without overflow.
inline Duration duration_of(std::int64_t microseconds) {
  constexpr std::int64_t kLongest = std::int64_t{1} << 60;
  return Duration{std::clamp(microseconds, -kLongest, kLongest)};
}
inline WallTime time_of(std::int64_t microseconds) { return WallTime{duration_of(microseconds)}; }
inline std::int64_t microseconds_of(WallTime time) { return time.time_since_epoch().count(); }

// A number that this version does not know gives `otherwise`.
template <class Enum>
Enum enum_of(std::uint32_t number, Enum otherwise = {}) {
  return number <= raw(Enum::kLast) ? static_cast<Enum>(number) : otherwise;
}

}  // namespace harborline::schema
