// A protobuf message's fields as the bytes that they are, for those that are too many to parse into objects.
#pragma once

#include "base/codec.h"

namespace harborline {

enum class WireType : std::uint8_t { kVarint = 0, kFixed64 = 1, kBytes = 2, kFixed32 = 5 };

constexpr std::uint64_t tag_of_bytes(std::uint64_t number) {
  return number << 3 | static_cast<std::uint64_t>(WireType::kBytes);
}

// Gives `visit` each field's tag, and the whole field. False if the message is malformed.
bool for_each_field(ByteView message, const auto& visit) {
  for (Reader reader(message); !reader.rest().empty();) {
    const ByteView start = reader.rest();
    const std::uint64_t tag = reader.varint();
    switch (static_cast<WireType>(tag & 7)) {
      case WireType::kVarint:
        reader.varint();
        break;
      case WireType::kFixed64:
        reader.take(sizeof(std::uint64_t));
        break;
      case WireType::kBytes:
        reader.take(reader.varint());
        break;
      case WireType::kFixed32:
        reader.take(sizeof(std::uint32_t));
        break;
      default:
        return false;
    }
    if (!reader.ok()) return false;
    visit(tag, start.first(start.size() - reader.rest().size()));
  }
  return true;
}

// Of the field of bytes, or the nested message, with which `fields` begins.
inline ByteView first_value_in(ByteView fields) {
  Reader reader(fields);
  reader.varint();
  return reader.take(reader.varint());
}

inline void append_field(std::uint64_t number, ByteView value, Bytes& out) {
  Writer writer(out);
  writer.varint(tag_of_bytes(number));
  writer.varint(value.size());
  writer.append(value.data(), value.size());
}

}  // namespace harborline
