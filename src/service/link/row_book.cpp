#include "link/row_book.h"

#include <sodium.h>

#include "base/codec.h"
#include "base/replace_file.h"

namespace harborline::link {
namespace {

// A command that goes on running spends at most one part in this many on saving. Less forgets less if it is
// killed, and writes more.
constexpr int kSavesOnePartIn = 20;
// A million vehicles' rows, each as long as a row can be.
constexpr std::size_t kMaxFileBytes = 512 << 20;

using Checksum = std::array<std::uint8_t, crypto_generichash_BYTES>;
using Stored = std::tuple<wire::PublicKey, Checksum, Bytes>;

Checksum checksum_of(ByteView packed) {
  Checksum checksum{};
  crypto_generichash(checksum.data(), checksum.size(), packed.data(), packed.size(), nullptr, 0);
  return checksum;
}

}  // namespace

RowBook::RowBook(const cluster::Directory& directory)
    : path_(directory.rows_path()), authority_(directory.operator_key().authority) {}

void RowBook::keep_in_directory() {
  if (!std::exchange(is_kept_, true)) read_file();
}

void RowBook::read_file() try {
  if (!exists(path_)) return;
  const std::string content = InputFile(path_).read_all(kMaxFileBytes);
  const auto [authority, checksum, packed] =
      decode<Stored>(Bytes(content.begin(), content.end())).value_or(Stored{});
  const auto rows = checksum == checksum_of(packed) ? record::unpack_rows(packed) : std::nullopt;
  if (!rows) throw Error("{}: it is damaged", path_.string());
  if (authority == authority_) table_.merge(*rows);
} catch (const std::exception& error) {
  if (!std::exchange(has_news_, true)) fmt::print(stderr, "{}. The nodes' rows are used.\n", error.what());
}

void RowBook::merge(const record::Rows& rows) {
  has_news_ |= !table_.merge(rows).empty();
  if (read_clocks().mono >= next_save_) save();
}

void RowBook::save() try {
  if (!is_kept_ || !has_news_) return;
  const Instant began = read_clocks().mono;
  Bytes content;
  const auto merged = [&] {
    read_file();
    const Bytes packed = record::pack(table_.all());
    content = encode(Stored{authority_, checksum_of(packed), packed});
    return ByteView(content);
  };
  update_file(path_, merged, Readers::kOwner);
  has_news_ = false;
  next_save_ = began + (read_clocks().mono - began) * kSavesOnePartIn;
} catch (const Error&) {
  next_save_ = Instant::max();  // A directory that can't be written still serves every command.
}

}  // namespace harborline::link
