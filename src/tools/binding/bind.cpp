#include "binding/bind.h"

#include "base/counted.h"

namespace harborline::binding {
namespace {

// Returns how many vehicles it names.
std::size_t enter_all(const PseudonymList& list, cluster::Registry& registry, Ledger& ledger) {
  absl::flat_hash_map<std::string, VehicleId> vehicles;
  for (const ListedPseudonym& row : list.rows) {
    const auto [named, is_new] = vehicles.try_emplace(row.vehicle);
    if (is_new) named->second = vehicle_id(registry.name_as_enrolled(row.vehicle));
    if (is_new && !registry.find(named->second))
      throw Error("{}:{}: no vehicle named \"{}\" is enrolled", list.source, row.line, row.vehicle);
    if (const VehicleId holder = ledger.enter({row.pseudonym, named->second, row.expires});
        holder != named->second)
      throw Error("{}:{}: {} is bound to \"{}\", and a pseudonym binds once. Nothing was changed",
                  list.source, row.line, geonet::text_of(row.pseudonym), registry.name_of(holder));
  }
  return vehicles.size();
}

}  // namespace

void require_latest(const Ledger& ledger, admin::Publication& next, admin::Risk risk) {
  if (ledger.entries() >= next.draft().ledger_entries || risk == admin::Risk::kAccept) return;
  throw Error(
      "{}: it has {} entries, and the cluster has known {}. Restore the latest copy or, if that is lost, "
      "run `harborline bind --force`",
      next.directory().ledger_path().string(), ledger.entries(), next.draft().ledger_entries);
}

std::filesystem::path write_bindings_of(const wire::PublicKey& gateway, const cluster::Cluster& cluster,
                                        std::span<const roster::Binding> all,
                                        const wire::SigningKey& authority,
                                        const std::filesystem::path& folder) {
  const cluster::Gateway& listed = cluster.gateways.at(gateway);
  roster::BindingList own{gateway, cluster.version};
  std::ranges::copy_if(all, std::back_inserter(own.bindings), [&](const roster::Binding& binding) {
    return listed.vehicles.contains(binding.vehicle);
  });
  for (const auto& [vehicle, number] : cluster.withdrawals) {
    if (listed.vehicles.contains(vehicle)) own.withdrawals.push_back({vehicle, number});
  }
  std::filesystem::path file = folder / (listed.name + ".bindings");
  roster::write_bindings(file, own, authority);
  return file;
}

Bound bind(const cluster::Directory& directory, const PseudonymList& list,
           const std::filesystem::path& folder, admin::Risk risk) {
  admin::Publication next(directory);
  next.require_newest();
  Ledger ledger(directory.ledger_path());
  require_latest(ledger, next, risk);
  const std::uint64_t before = ledger.entries();
  const std::size_t vehicles = enter_all(list, next.registry(), ledger);
  std::filesystem::create_directories(folder);
  // No gateway gets a binding until it is both in the ledger and audited.
  ledger.commit();
  Bound bound{ledger.entries() - before};
  const std::uint64_t audited = std::exchange(next.draft().ledger_entries, ledger.entries());
  for (const auto& [vehicle, number] : ledger.withdrawals())
    next.draft().withdrawals[vehicle] = std::max(next.draft().withdrawals[vehicle], number);
  if (before < audited)
    next.note("ledger_restored", "", fmt::format("{} entries are lost", audited - before));
  if (ledger.entries() > std::min(before, audited))
    next.note("bind", "",
              fmt::format("{} of {}", counted(ledger.entries() - std::min(before, audited), "pseudonym"),
                          counted(vehicles, "vehicle")));
  if (bound.changes > 0 || before != audited) bound.published = next.publish();

  const std::vector<roster::Binding> in_force = ledger.in_force(read_clocks().wall);
  for (const auto& [key, gateway] : next.draft().gateways) {
    if (!gateway.is_revoked)
      bound.files.push_back(write_bindings_of(key, next.draft(), in_force, directory.authority(), folder));
  }
  return bound;
}

}  // namespace harborline::binding
