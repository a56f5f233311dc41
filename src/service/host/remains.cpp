#include "host/remains.h"

#include "host/operator_messages.h"
#include "host/remains.pb.h"
#include "judge/merging.h"
#include "region/keys.h"
#include "replica/vouch.h"
#include "schema/message.h"
#include "schema/stored_flags.h"

namespace harborline::host {
namespace {

using record::Firmness;
using Stored = std::pair<Key, Bytes>;

// A page is in each of the member's writes until a leader has it. More leaves fewer records that a restart of
// the member meanwhile would leave in the folder that the copy is kept in.
constexpr std::size_t kPageBytes = 2 << 20;
constexpr std::size_t kMostBytesOfOneWrite = 64 << 10;

bool is_committed(const Key& key, const replica::LostCopy& copy) {
  return copy.unsure && !copy.unsure->contains(key);
}

// With a decision in doubt, only the raising of each flag is sure.
record::Row committed_row(VehicleId vehicle, judge::Dossier dossier, const replica::LostCopy& copy) {
  if (!copy.unsure) return {};
  if (!copy.had_more) dossier.suspicion = {};  // It may be from a write that was never committed.
  if (!contains(*copy.unsure, raw(vehicle), &Key::id)) return judge::row_of(dossier);
  std::vector<record::Entry> entries;
  for (const judge::OpenFlag& flag : dossier.open_flags) {
    if (is_committed(region::Archive::flag_key(vehicle, flag.key()), copy))
      entries.push_back({.key = flag.key(), .firmness = Firmness::kOpen, .kind = flag.kind});
  }
  return record::Row(std::move(entries));
}

void add_dossier(VehicleId vehicle, ByteView stored, const replica::LostCopy& copy, pb::Remains& remains,
                 record::Rows& rows) {
  const auto whole = judge::read_dossier(stored);
  if (!whole) return;
  pb::Remains::Held& held = *remains.add_held();
  held.set_vehicle(raw(vehicle));
  held.set_dossier(schema::field_of(judge::stored({.version = whole->version,
                                                   .flags_raised = whole->flags_raised,
                                                   .skipped = whole->skipped,
                                                   .open_flags = whole->open_flags,
                                                   .decisions = whole->decisions,
                                                   .trust = whole->trust,
                                                   .source = {.judged = whole->judged_at()}})));
  for (const judge::OpenFlag& flag : whole->open_flags) {
    const Key key = region::Archive::flag_key(vehicle, flag.key());
    if (!is_committed(key, copy) && copy.state.contains(key))
      held.add_flags(schema::field_of(copy.state.at(key)));
  }
  rows[vehicle].merge(committed_row(vehicle, *whole, copy));
}

bool bears_out(const record::Row& row, const FlagEvent& event) {
  return !event.flags.empty() && std::ranges::all_of(event.flags, [&](FlagKey flag) {
    if (event.closes()) return row.has_closed(flag);
    const record::Entry* entry = row.find(flag);
    return entry != nullptr && entry->hold != HoldCause::kNone &&
           entry->firmness >= (event.kind == FlagEventKind::kConfirmed ? Firmness::kConfirmed
                               : event.by.empty()                      ? Firmness::kOpen
                                                                       : Firmness::kHeld);
  });
}

// Nothing if it is no record, or a decision that may never have been taken.
std::optional<WallTime> time_of(const Key& key, ByteView value, bool is_sure,
                                const record::SharedRows& rows) {
  if (key.table == Table::kVouch) return replica::read_vouch(value).value_or(replica::VouchRecord{}).time;
  if (key.table == Table::kAccess) return decode<Access>(value).value_or(Access{}).time;
  if (key.table == Table::kFlag) return schema::read_flag(key, value).value_or(FlagEvidence{}).flag.time;
  if (key.table == Table::kOriginal) return decode<Original>(value).value_or(Original{}).date;
  const auto event = schema::read_flag_event(key, value);
  if (!event || !(is_sure || bears_out(rows.find(event->vehicle), *event))) return std::nullopt;
  return event->time;
}

// The audit comes before the flags, and a signed message after them, since only its flag keeps it.
int rank_of(Table table, const replica::LostCopy& copy) {
  if (table == Table::kOriginal) return 0;
  return copy.had_more && table != Table::kFlag ? 2 : 1;
}

// In pages, and the newest of each rank first.
std::vector<std::vector<Stored>> records_of(const replica::LostCopy& copy, const record::SharedRows& rows) {
  std::map<Key, const Bytes*> kept;
  for (const auto& [key, value] : copy.kept) kept[key] = value ? &*value : nullptr;
  std::multimap<std::pair<int, WallTime>, const State::value_type*, std::greater<>> by_worth;
  for (const Table table :
       {Table::kVouch, Table::kAccess, Table::kClearance, Table::kFlag, Table::kOriginal}) {
    for (const State::value_type& entry : entries_of(copy.state, table)) {
      // Two histories may give one key to two events.
      const auto same = kept.find(entry.first);
      if (same != kept.end() && same->second != nullptr &&
          (table != Table::kClearance || *same->second == entry.second))
        continue;
      if (const auto time = time_of(entry.first, entry.second, is_committed(entry.first, copy), rows))
        by_worth.emplace(std::pair(rank_of(table, copy), *time), &entry);
    }
  }
  std::vector<std::vector<Stored>> pages(1);
  std::size_t bytes = 0;
  for (const auto& [worth, entry] : by_worth) {
    if (!copy.had_more && bytes >= kMostBytesOfOneWrite) break;
    if (bytes >= pages.size() * kPageBytes) pages.emplace_back();
    pages.back().emplace_back(*entry);
    bytes += sizeof(Key) + entry->second.size();
  }
  return pages;
}

// Adds them to what the page has, with their vehicles' rows.
Bytes page_of(std::span<const Stored> records, const replica::LostCopy& copy, const record::SharedRows& rows,
              pb::Remains remains, record::Rows committed) {
  for (const Stored& record : records) {
    *(is_committed(record.first, copy) ? remains.add_records() : remains.add_unsure_records()) =
        schema::field_of(encode(record));
    if (record.first.table == Table::kFlag || record.first.table == Table::kClearance)
      committed.try_emplace(VehicleId{record.first.id});
  }
  for (auto& [vehicle, row] : committed) row.merge(rows.find(vehicle));
  std::erase_if(committed, [](const auto& entry) { return entry.second.empty(); });
  if (!committed.empty()) remains.add_rows(schema::field_of(record::pack(committed)));
  if (remains.ByteSizeLong() > 0) remains.add_epochs(raw(copy.epoch));
  return schema::serialize(remains);
}

bool is_proposed(const record::Entry& entry) {
  return entry.is_open() && entry.firmness == Firmness::kProposed;
}

}  // namespace

std::vector<Bytes> remains_of(const replica::LostCopy& copy, const record::SharedRows& rows) {
  pb::Remains remains;
  record::Rows committed;
  for (const auto& [key, stored] : entries_of(copy.state, Table::kDossier))
    add_dossier(VehicleId{key.id}, stored, copy, remains, committed);
  for (const auto& [key, stored] : entries_of(copy.state, Table::kOutbox)) {
    if (const auto parcel = schema::parse<custody::pb::Parcel>(stored))
      add_dossier(VehicleId{parcel->vehicle()}, schema::bytes_in(parcel->dossier()), copy, remains,
                  committed);
  }
  std::vector<Bytes> pages;
  for (const std::vector<Stored>& records : records_of(copy, rows))
    pages.push_back(page_of(records, copy, rows, std::exchange(remains, {}), std::exchange(committed, {})));
  std::erase(pages, Bytes{});
  return pages;
}

Remains::Remains(ByteView packed, const State& state) {
  const auto remains = schema::parse<pb::Remains>(packed).value_or(pb::Remains{});
  const Epoch doubt = decode<Epoch>(region::value_of(state, kDoubtKey)).value_or(Epoch{});
  may_be_committed_ =
      std::ranges::any_of(remains.epochs(), [=](std::uint32_t epoch) { return Epoch{epoch} < doubt; });
  for (const std::string& rows : remains.rows()) {
    for (const auto& [vehicle, row] : record::unpack_rows(schema::bytes_in(rows)).value_or(record::Rows{}))
      rows_[vehicle].merge(row);
  }
  for (const pb::Remains::Held& held : remains.held()) {
    const VehicleId vehicle{held.vehicle()};
    auto dossier = judge::read_dossier(schema::bytes_in(held.dossier()));
    if (!dossier) continue;
    for (const judge::OpenFlag& flag : dossier->open_flags)
      raise(vehicle, flag.key(), flag.kind, Firmness::kProposed);
    dossiers_.emplace_back(vehicle, std::move(*dossier));
    for (const std::string& flag : held.flags())
      add({Table::kFlag, held.vehicle()}, schema::bytes_in(flag), false, state);
  }
  for (const bool is_sure : {true, false}) {
    for (const std::string& record : is_sure ? remains.records() : remains.unsure_records()) {
      if (const auto entry = decode<Stored>(schema::bytes_in(record)))
        add(entry->first, entry->second, is_sure, state);
    }
  }
}

void Remains::raise(VehicleId vehicle, FlagKey flag, FlagKind kind, Firmness firmness) {
  rows_[vehicle].merge(record::Row({{.key = flag, .firmness = firmness, .kind = kind}}));
}

// A flag that may have been shown stands, though its holder has let another of its number stand for it.
record::Row Remains::beside(const record::Row& own, const record::Row& known) const {
  if (!may_be_committed_) return own;
  std::vector<record::Entry> entries(own.entries().begin(), own.entries().end());
  for (record::Entry& entry : entries) {
    const record::Entry* ruled = known.find(entry.key);
    if (is_proposed(entry) && ruled != nullptr && ruled->firmness == Firmness::kProposed && !ruled->is_open())
      entry.firmness = Firmness::kOpen;
  }
  return record::Row(std::move(entries), own.suspicion());
}

record::Rows Remains::rows(const record::SharedRows& known) const {
  record::Rows rows;
  for (const auto& [vehicle, own] : rows_) rows[vehicle] = beside(own, known.find(vehicle));
  return rows;
}

void Remains::add(const Key& key, ByteView value, bool is_sure, const State& state) {
  if (key.table == Table::kFlag) {
    auto evidence = schema::read_flag(key, value);
    if (!evidence) return;
    const FlagRecord& flag = evidence->flag;
    const Key own = region::Archive::flag_key(flag.vehicle, flag.key());
    if (state.contains(own)) return;
    raise(flag.vehicle, flag.key(), flag.kind, is_sure ? Firmness::kOpen : Firmness::kProposed);
    flags_.try_emplace(own, std::move(*evidence));
  } else if (key.table == Table::kClearance) {
    const auto event = schema::read_flag_event(key, value);
    const auto is_it = [&](const auto& entry) {
      return schema::read_flag_event(entry.first, entry.second) == event;
    };
    if (event && !contains(events_, *event) &&
        std::none_of(state.lower_bound({key.table, key.id}),
                     state.upper_bound({key.table, key.id, UINT64_MAX}), is_it))
      events_.push_back(*event);
  } else if (key.table == Table::kOriginal && !state.contains(key)) {
    if (auto original = decode<Original>(value))
      originals_[VehicleId{key.id}].push_back(std::move(*original));
  } else if ((key.table == Table::kVouch || key.table == Table::kAccess) && !state.contains(key)) {
    audit_.push_back({key, Bytes(value.begin(), value.end())});
  }
}

// A flag's record waits until some holder has committed the flag, and is dropped if that let another stand
// for one that was never committed.
bool Remains::merge_into(RegionId id, region::Region& region, const record::SharedRows& known,
                         Now now) const {
  if (!region.archive().is_synced()) return false;
  bool is_settled = known.has_stored(known.revision()) && region.has_majority(now.mono) && audit_.empty();
  for (const auto& [vehicle, own] : rows_) {
    const record::Row row = known.find(vehicle);
    is_settled &= beside(own, row) == own;
    if (std::ranges::none_of(row.entries(), is_proposed)) continue;
    region.receive(id, region::news_of_row(vehicle), now);
    is_settled = false;
  }
  for (const auto& [vehicle, dossier] : dossiers_) is_settled &= !region.merge_back(vehicle, dossier, now);
  for (auto [key, evidence] : flags_) {
    const record::Row row = known.find(evidence.flag.vehicle);
    const record::Entry* entry = row.find(evidence.flag.key());
    if (entry != nullptr && entry->firmness == Firmness::kProposed) continue;
    if (entry != nullptr && entry->hold == HoldCause::kInterrupted && !evidence.flag.held())
      evidence.flag.hold = entry->hold;
    is_settled &= !region.merge_back(std::move(evidence), now.mono);
  }
  for (const FlagEvent& event : events_) is_settled &= !region.merge_back(event, now.mono);
  for (const auto& [vehicle, originals] : originals_)
    is_settled &= region.amend_archive(now.mono).keep(vehicle, originals);
  if (!audit_.empty()) region.amend_archive(now.mono).carry(audit_);
  return is_settled;
}

}  // namespace harborline::host
