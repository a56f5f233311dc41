#include "wire/key_file.h"

#include <absl/strings/escaping.h>
#include <sodium.h>

#include "base/file.h"
#include "base/replace_file.h"

namespace harborline::wire {
namespace {

// Room for a gateway with a hundred thousand vehicles, and the city's roads.
constexpr std::size_t kMaxFileBytes = 64 << 20;

using Checksum = std::array<std::uint8_t, crypto_generichash_BYTES_MIN>;

Checksum checksum_of(ByteView content) {
  Checksum checksum{};
  crypto_generichash(checksum.data(), checksum.size(), content.data(), content.size(), nullptr, 0);
  return checksum;
}

std::string label_of(std::string_view kind) { return fmt::format("harborline-{}-1", kind); }

}  // namespace

void write_key_bytes(const std::filesystem::path& path, std::string_view kind, Bytes content) {
  Writer{content}(checksum_of(content));
  const std::string text = fmt::format("{}\n{}\n", label_of(kind),
                                       absl::Base64Escape(std::string(content.begin(), content.end())));
  replace_file(path, Bytes(text.begin(), text.end()), Readers::kOwner);
}

bool is_key_file(const std::filesystem::path& path, std::string_view kind) {
  return std::filesystem::is_regular_file(path) &&
         InputFile(path).read_all(kMaxFileBytes).find(label_of(kind)) != std::string::npos;
}

Bytes read_key_bytes(const std::filesystem::path& path, std::string_view kind) {
  const std::string text = InputFile(path).read_all(kMaxFileBytes);
  const std::string label = label_of(kind);
  const std::size_t start = text.find(label);
  if (start == std::string::npos) throw Error("{}: not a key file that begins \"{}\"", path.string(), label);
  std::string decoded;
  if (absl::Base64Unescape(text.substr(start + label.size()), &decoded) &&
      decoded.size() >= sizeof(Checksum)) {
    const Bytes stored(decoded.end() - sizeof(Checksum), decoded.end());
    Bytes content(decoded.begin(), decoded.end() - sizeof(Checksum));
    if (std::ranges::equal(stored, checksum_of(content))) return content;
  }
  throw Error("{}: the key is damaged: its checksum does not match", path.string());
}

}  // namespace harborline::wire
