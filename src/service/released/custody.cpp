// The positional layouts of 0.3.0 and earlier. They are frozen.
#include "released/custody.h"

#include "base/codec.h"
#include "base/error.h"
#include "custody/custody.pb.h"
#include "schema/message.h"

namespace harborline::released {
namespace {

namespace pb = custody::pb;

constexpr std::uint8_t kVersionByte = 1;
constexpr std::uint16_t kParked = 0xFFFF;

template <class... Fields>
std::tuple<Fields...> read(const Key& key, ByteView value) {
  const bool versioned = !value.empty() && value.front() == kVersionByte;
  auto fields = versioned ? decode<std::tuple<Fields...>>(value.subspan(1)) : std::nullopt;
  if (!fields) throw Error("custody record {} of table {} is unreadable", key.id, raw(key.table));
  return std::move(*fields);
}

}  // namespace

void convert_custody(const State& state, Changes& out) {
  for (const auto& [key, value] : state) {
    if (key.table == Table::kResident) {
      pb::Holding holding;
      holding.set_hop(std::get<0>(read<std::uint64_t>(key, value)));
      out.push_back({key, schema::serialize(holding)});
    } else if (key.table == Table::kHome) {
      const auto [hop, holder, dossier] = read<std::uint64_t, std::uint16_t, Bytes>(key, value);
      pb::Home home;
      home.set_hop(hop);
      holder == kParked ? home.set_dossier(schema::field_of(dossier)) : home.set_holder(holder);
      out.push_back({key, schema::serialize(home)});
    } else if (key.table == Table::kOutbox) {
      const auto [vehicle, hop, parking, dossier] =
          read<std::uint64_t, std::uint64_t, bool, Bytes>(key, value);
      pb::Parcel parcel;
      parcel.set_vehicle(vehicle);
      parcel.set_hop(hop);
      parcel.set_purpose(parking ? pb::Parcel::PARK : pb::Parcel::HOLD);
      parcel.set_dossier(schema::field_of(dossier));
      out.push_back({key, schema::serialize(parcel)});
    } else if (key.table == Table::kChannel) {
      const auto [issued, accepted] = read<std::uint64_t, std::uint64_t>(key, value);
      pb::Sequences sequences;
      sequences.set_issued(issued);
      sequences.set_accepted(accepted);
      out.push_back({key, schema::serialize(sequences)});
    }
  }
}

}  // namespace harborline::released
