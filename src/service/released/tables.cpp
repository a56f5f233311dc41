#include "released/tables.h"

#include "base/codec.h"
#include "base/error.h"
#include "region/keys.h"
#include "region/region.pb.h"
#include "released/stored.pb.h"
#include "schema/message.h"
#include "tracker/saved_tracks.pb.h"

namespace harborline::released {
namespace {

constexpr Key kWorkingCopiesKey{Table::kWorking, 3};

// The working copy of a dossier whose arrival was never recorded is left out. Its sender still has it.
void convert_resident(const State& state, Changes& out) {
  const auto working = schema::parse<pb::WorkingCopies>(region::value_of(state, kWorkingCopiesKey))
                           .value_or(pb::WorkingCopies{});
  std::map<std::pair<std::uint64_t, std::uint64_t>, Bytes> by_vehicle_and_hop;
  for (Reader reader(schema::bytes_in(working.rows())); !reader.rest().empty();) {
    std::uint64_t vehicle = 0;
    std::uint64_t hop = 0;
    Bytes dossier;
    reader(vehicle, Varint{hop}, dossier);
    if (!dossier.empty()) by_vehicle_and_hop[{vehicle, hop}] = std::move(dossier);
  }
  for (const auto& [key, value] : entries_of(state, Table::kDossier)) {
    const auto record = schema::parse<pb::SavedDossier>(value);
    if (!record) throw Error("the stored dossier of vehicle {} can't be read", key.id);
    const auto copy = by_vehicle_and_hop.find({key.id, record->hop()});
    const bool is_later = copy != by_vehicle_and_hop.end() && std::pair(working.epoch(), working.round()) >
                                                                  std::pair(record->epoch(), record->round());
    out.push_back({key, is_later ? copy->second : Bytes(record->dossier().begin(), record->dossier().end())});
  }
  out.push_back({kWorkingCopiesKey, std::nullopt});
}

void convert_parked(const State& state, Changes& out) {
  for (const auto& [key, value] : entries_of(state, Table::kHome)) {
    const auto home = schema::parse<custody::pb::Home>(value);
    if (!home || home->has_holder() || home->dossier().empty()) continue;
    out.push_back({key, std::nullopt});
    out.push_back({{Table::kParked, key.id}, value});
  }
}

// Places and velocities had steps of half the size. A row gives its place from the row before.
Bytes converted_rows(ByteView rows) {
  Bytes converted;
  std::array<std::int64_t, 2> place{};
  for (Reader reader(rows); !reader.rest().empty();) {
    std::uint32_t id = 0;
    std::array<std::int32_t, 4> motion{};
    std::array<std::uint8_t, 8> rest{};
    const auto fields = [&](auto&& io) {
      io(Varint{id}, Varint{motion[0]}, Varint{motion[1]}, Varint{motion[2]}, Varint{motion[3]}, rest);
    };
    fields(reader);
    for (const std::size_t axis : {0, 1}) {
      const std::int64_t last = std::exchange(place.at(axis), place.at(axis) + motion.at(axis));
      motion.at(axis) = static_cast<std::int32_t>(place.at(axis) / 2 - last / 2);
      motion.at(2 + axis) /= 2;
    }
    if (reader.ok()) fields(Writer(converted));
  }
  return converted;
}

void convert_tracks(const State& state, Changes& out) {
  auto round = schema::parse<region::pb::SavedTracks>(region::value_of(state, region::kTracksKey));
  if (!round || round->tracks().empty()) return;
  auto tracks = schema::parse<tracker::pb::SavedTracks>(schema::bytes_in(round->tracks()));
  if (!tracks) return;
  tracks->set_tracks(schema::field_of(converted_rows(schema::bytes_in(tracks->tracks()))));
  round->set_tracks(tracks->SerializeAsString());
  out.push_back({region::kTracksKey, schema::serialize(*round)});
}

}  // namespace

void convert_two_copy_tables(State& state) {
  if (decode<std::uint32_t>(region::value_of(state, region::kFormatKey)) != kTwoCopyFormat) return;
  Changes changes{{region::kFormatKey, encode(region::kFormat)}};
  convert_resident(state, changes);
  convert_parked(state, changes);
  convert_tracks(state, changes);
  apply_changes(std::move(changes), state);
}

}  // namespace harborline::released
