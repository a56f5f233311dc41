#include "node/entry_layout.h"

#include "base/codec.h"
#include "node/data_file.h"

namespace harborline::node {
namespace {

// A checksum and a length come before the message.
constexpr std::size_t kPrefixBytes = sizeof(std::uint64_t) + sizeof(std::uint32_t);

}  // namespace

Bytes wrap(const google::protobuf::MessageLite& message, Format /*format*/) {
  const auto size = static_cast<std::uint32_t>(message.ByteSizeLong());
  Bytes bytes(kPrefixBytes + size);
  message.SerializeWithCachedSizesToArray(bytes.data() + kPrefixBytes);
  const std::uint64_t checksum = hash_of(ByteView(bytes).subspan(kPrefixBytes), size);
  std::ranges::copy(encode(std::pair(checksum, size)), bytes.begin());
  return bytes;
}

std::size_t unwrap(ByteView bytes, google::protobuf::MessageLite& message) {
  std::uint64_t checksum = 0;
  std::uint32_t size = 0;
  Reader reader(bytes);
  reader(checksum, size);
  const ByteView content = reader.take(size);
  const bool is_sound = reader.ok() && checksum == hash_of(content, size) &&
                        message.ParseFromArray(content.data(), static_cast<int>(size));
  return is_sound ? kPrefixBytes + size : 0;
}

}  // namespace harborline::node
