#include "backup/backup_file.h"

#include <sodium.h>

#include "base/codec.h"
#include "base/error.h"
#include "base/file.h"
#include "base/replace_file.h"
#include "judge/dossier.h"
#include "schema/message.h"
#include "schema/stored_flags.h"

namespace harborline::backup {
namespace {

constexpr std::array<char, 8> kMagic{'H', 'B', 'B', 'A', 'C', 'K', 'U', 'P'};
constexpr std::uint32_t kWithoutRows = 1;
constexpr std::uint32_t kFormat = 2;
// Over a million dossiers. A command holds the file in memory about three times.
constexpr std::size_t kMaxFileBytes = 2000 << 20;

using Checksum = std::array<std::uint8_t, crypto_generichash_BYTES>;

// The encoded Backup follows it, and then its packed rows.
struct Head {
  std::array<char, 8> magic = kMagic;
  std::uint32_t format = kFormat;
  std::uint64_t size = 0;
  Checksum checksum{};

  void fields(auto& io) { io(magic, format, size, checksum); }
};

Checksum checksum_of(ByteView content) {
  Checksum checksum{};
  crypto_generichash(checksum.data(), checksum.size(), content.data(), content.size(), nullptr, 0);
  return checksum;
}

Backup backup_in(ByteView file) {
  Head head;
  Reader reader(file);
  reader(head);
  const ByteView content = reader.rest();
  if (head.magic != kMagic) throw Error("not a backup");
  if (head.format > kFormat)
    throw Error("a backup of format {}, and this program reads up to {}", head.format, kFormat);
  if (!reader.ok() || content.size() < head.size) throw Error("the backup is cut short");
  Backup backup;
  bool is_sound =
      head.format >= kWithoutRows && content.size() == head.size && checksum_of(content) == head.checksum;
  if (is_sound) {
    reader(backup);
    if (head.format > kWithoutRows) backup.rows = record::unpack_rows(reader.rest());
    is_sound = reader.ok() && (head.format > kWithoutRows ? backup.rows.has_value() : reader.rest().empty());
  }
  if (!is_sound) throw Error("the backup is damaged: its checksum does not match");
  return backup;
}

}  // namespace

Contents contents_of(const Backup& backup) {
  Contents contents;
  std::optional<VehicleId> last;
  for (const auto& [vehicle, stored] : backup.dossiers) {
    const auto dossier = judge::read_dossier(stored);
    if (!dossier || std::exchange(last, vehicle) >= vehicle)
      throw Error("the dossier of vehicle {:016x} can't be read, or is there twice", raw(vehicle));
    ++contents.dossiers;
    contents.flagged += dossier->open_flags.empty() ? 0 : 1;
  }
  for (const Entries& archive : backup.archives) {
    for (const auto& [key, value] : archive) {
      const bool is_flag = key.table == Table::kFlag;
      if (!is_flag && key.table != Table::kClearance) continue;
      if (is_flag ? !schema::read_flag(key, value) : !schema::read_flag_event(key, value))
        throw Error("a flag's record of vehicle {:016x} can't be read", key.id);
      ++(is_flag ? contents.flags : contents.events);
    }
  }
  return contents;
}

void write_backup(const std::filesystem::path& path, const Backup& backup) {
  {
    Bytes file = encode(backup);
    if (backup.rows) std::ranges::copy(record::pack(*backup.rows), std::back_inserter(file));
    const Bytes head = encode(Head{
        .format = backup.rows ? kFormat : kWithoutRows, .size = file.size(), .checksum = checksum_of(file)});
    file.insert(file.begin(), head.begin(), head.end());
    if (file.size() > kMaxFileBytes)
      throw Error("the backup would be over the limit of {} MiB", kMaxFileBytes >> 20);
    contents_of(backup_in(file));  // One that can't be read must not take an earlier one's place.
    replace_file(path, file, Readers::kOwner);
  }
  read_backup(path);
}

Backup read_backup(const std::filesystem::path& path) {
  const std::string file = InputFile(path).read_all(kMaxFileBytes);
  try {
    return backup_in(schema::bytes_in(file));
  } catch (const Error& error) {
    throw Error("{}: {}", path.string(), error.what());
  }
}

}  // namespace harborline::backup
