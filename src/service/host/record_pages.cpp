#include "host/record_pages.h"

namespace harborline::host {
namespace {

// A page ends with the vehicle that fills it. More takes fewer round trips, and holds a narrow link for
// longer.
constexpr std::size_t kPageBytes = 32 << 10;
// Parked dossiers that the disk is asked for, beyond the page. More may hold up a commit for longer.
constexpr std::size_t kReadAhead = 64;

constexpr std::array kDossierTables{Table::kHome, Table::kParked, Table::kResident, Table::kDossier};
constexpr std::array kArchiveTables{Table::kOriginal, Table::kFlag,  Table::kClearance,
                                    Table::kOutcomes, Table::kVouch, Table::kAccess};

std::optional<std::uint64_t> first_id_from(std::uint64_t id, std::span<const Table> tables,
                                           const State& state) {
  std::optional<std::uint64_t> first;
  for (const Table table : tables) {
    if (const auto entry = state.lower_bound({table, id});
        entry != state.end() && entry->first.table == table)
      first = std::min(first.value_or(UINT64_MAX), entry->first.id);
  }
  return first;
}

void read_ahead(replica::Registers& registers, RegionId region, std::uint64_t id) {
  const State& state = registers.state(region);
  auto entry = state.lower_bound({Table::kParked, id});
  for (std::size_t count = 0; count < kReadAhead && entry != state.end(); ++count, ++entry)
    registers.fetch(region, entry->first);
}

}  // namespace

ReplyBody read_page(replica::Registers& registers, const AskRecords& question, Instant now) {
  const RegionId region = question.region;
  const std::optional<Epoch> epoch = registers.leading(region);
  if (!epoch) return Failed{"this node does not lead the region"};
  const State& state = registers.state(region);
  const bool wants_dossiers = question.part == AskRecords::Part::kDossiers;

  auto tables = wants_dossiers ? std::span<const Table>(kDossierTables) : kArchiveTables;
  if (question.part == AskRecords::Part::kAccesses) tables = tables.last(1);
  if (question.part == AskRecords::Part::kOriginals) tables = tables.first(1);
  RecordPage page{*epoch, now, registers.last_commit_started(region)};
  std::size_t bytes = 0;
  for (auto id = first_id_from(question.first, tables, state); id && *id <= question.last;
       id = *id == UINT64_MAX ? std::nullopt : first_id_from(*id + 1, tables, state)) {
    if (bytes >= kPageBytes || (wants_dossiers && !registers.fetch(region, {Table::kParked, *id}))) {
      page.next = id;
      break;
    }
    // A suspect's signed messages are soon dropped, which they would never be from a backup.
    const bool is_flagged = first_id_from(*id, std::array{Table::kFlag}, state) == id;
    for (const Table table : tables) {
      if (table == Table::kOriginal && !is_flagged) continue;
      const auto end = state.upper_bound({table, *id, UINT64_MAX});
      for (auto entry = state.lower_bound({table, *id}); entry != end; ++entry) {
        page.entries.emplace_back(entry->first,
                                  question.part == AskRecords::Part::kArchiveKeys ? Bytes{} : entry->second);
        bytes += sizeof(Key) + page.entries.back().second.size();
      }
    }
  }
  if (wants_dossiers && page.next) read_ahead(registers, region, *page.next);
  return page;
}

}  // namespace harborline::host
