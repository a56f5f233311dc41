// In format 7 an entry begins with a word that tests look for, and its checksum has another seed.
#include "node/entry_layout.h"

#include "base/codec.h"
#include "node/data_file.h"
#include "schema/message.h"

namespace harborline::node {
namespace {

constexpr std::array<std::uint8_t, 8> kWord{'F', 'O', 'R', 'M', 'A', 'T', ' ', '7'};

}  // namespace

Bytes wrap(const google::protobuf::MessageLite& message, Format format) {
  const Bytes content = schema::serialize(message);
  const auto size = static_cast<std::uint32_t>(content.size());
  Bytes bytes;
  Writer writer(bytes);
  if (format > kFormatOfRows) writer(kWord);
  writer(hash_of(content, format <= kFormatOfRows ? size : ~size), size);
  writer.append(content.data(), size);
  return bytes;
}

std::size_t unwrap(ByteView bytes, google::protobuf::MessageLite& message) {
  const bool is_next = bytes.size() >= kWord.size() && std::ranges::equal(bytes.first(kWord.size()), kWord);
  Reader reader(bytes.subspan(is_next ? kWord.size() : 0));
  std::pair<std::uint64_t, std::uint32_t> prefix;
  reader(prefix);
  const auto [checksum, size] = prefix;
  const ByteView content = reader.take(size);
  if (!reader.ok() || checksum != hash_of(content, is_next ? ~size : size)) return 0;
  return message.ParseFromArray(content.data(), static_cast<int>(size)) ? bytes.size() - reader.rest().size()
                                                                        : 0;
}

}  // namespace harborline::node
