// Adds the parked dossiers of vehicles that never were to the store of a stopped node. Every node gets the
// same.
#include <fmt/format.h>

#include "custody/custody.h"
#include "judge/dossier.h"
#include "node/store.h"
#include "schema/message.h"

namespace harborline {
namespace {

wire::PublicKey owner_of(const std::filesystem::path& folder) {
  const node::Database database(folder / "replicas.db");
  wire::PublicKey owner{};
  for (node::Statement row(database, "SELECT owner FROM label"); row.next_row();)
    std::ranges::copy(row.bytes(0), owner.begin());
  return owner;
}

// About as large as one that has driven through a city.
Bytes parked_dossier(std::uint64_t version) {
  judge::Dossier dossier{.version = version, .pairs = std::vector<judge::Pair>(judge::kMaxPairs)};
  dossier.source.last_list.places.resize(140, static_cast<char>(version));
  custody::pb::Home home;
  home.set_hop(1);
  home.set_dossier(schema::field_of(judge::stored(dossier)));
  return schema::serialize(home);
}

void park(const std::filesystem::path& folder, std::size_t regions, std::uint64_t count) {
  std::map<RegionId, Changes> by_home;
  for (std::uint64_t number = 1; number <= count; ++number) {
    const VehicleId vehicle = vehicle_id(fmt::format("gone-{}", number));
    by_home[custody::home_of(vehicle, regions)].push_back(
        {{Table::kParked, raw(vehicle)}, parked_dossier(number)});
  }
  node::Store store(folder, owner_of(folder));
  for (const replica::StoredReplica& replica : store.take_replicas()) {
    store.commit({{{.region = replica.region,
                    .header = replica.header,
                    .changes = std::make_shared<Changes>(std::move(by_home[replica.region]))}}});
    while (store.needs_tidying()) store.tidy();
  }
}

}  // namespace
}  // namespace harborline

int main(int count, char** arguments) try {
  if (count != 4) throw harborline::Error("usage: park_many DATA REGIONS VEHICLES");
  harborline::park(arguments[1], std::stoul(arguments[2]), std::stoull(arguments[3]));
} catch (const std::exception& error) {
  std::puts(error.what());
  return 2;
}
