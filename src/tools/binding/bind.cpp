#include "binding/bind.h"

#include "base/counted.h"
#include "base/replace_file.h"

namespace harborline::binding {

void require_latest(const Ledger& ledger, admin::Publication& next, admin::Risk risk) {
  if (ledger.entries() >= next.draft().ledger_entries || risk == admin::Risk::kAccept) return;
  throw Error(
      "{}: it has {} entries, and the cluster has known {}. Restore the latest copy or, if that is lost, "
      "run `harborline bind --force`",
      next.directory().ledger_path().string(), ledger.entries(), next.draft().ledger_entries);
}

void take_withdrawals(const Ledger& ledger, cluster::Cluster& draft) {
  std::set<VehicleId> with_news;
  for (const Withdrawal& act : ledger.withdrawals()) {
    if (draft.withdrawals.end(act.hash, act.end)) with_news.insert(act.vehicle);
  }
  const bool has_signers = draft.format >= cluster::kFormatOfSigners;
  for (const VehicleId vehicle : with_news) {
    cluster::Floor& floor = draft.withdrawals.floors[vehicle];
    floor.needs_signers |= has_signers;
    if (!has_signers) floor.raise(floor.number + 1);
  }
  for (const auto& [vehicle, number] : ledger.floors()) {
    cluster::Floor& floor = draft.withdrawals.floors[vehicle];
    if (number <= floor.number) continue;
    floor.number = number;
    floor.earlier.clear();  // The ledger knew those in between, and has not kept their numbers.
  }
}

roster::BindingList bindings_in_force(const Ledger& ledger, const cluster::Cluster& cluster,
                                      const wire::SigningKey& authority) {
  const auto missed = floors_missed(ledger, cluster);
  const WallTime now = read_clocks().wall;
  roster::BindingList all{.serial = cluster.version};
  if (cluster.format >= cluster::kFormatOfSigners) all.hashes.emplace();
  const wire::Seed secret = authority.seed();
  for (roster::Binding binding : ledger.in_force(now)) {
    const wire::PseudonymHash hash = hash_of(binding.pseudonym, secret);
    binding.expires = std::min(binding.expires, cluster.withdrawals.end_of(hash));
    if (binding.expires <= now || missed.contains(binding.vehicle)) continue;
    all.bindings.push_back(binding);
    if (all.hashes) all.hashes->push_back(hash);
  }
  for (const auto& [vehicle, floor] : cluster.withdrawals.floors)
    all.floors.push_back({vehicle, floor.number});
  return all;
}

std::filesystem::path write_bindings_of(const wire::PublicKey& gateway, const cluster::Cluster& cluster,
                                        const roster::BindingList& all, const wire::SigningKey& authority,
                                        const std::filesystem::path& folder) {
  const cluster::Gateway& listed = cluster.gateways.at(gateway);
  roster::BindingList own{gateway, all.serial};
  if (all.hashes) own.hashes.emplace();
  for (std::size_t index = 0; index < all.bindings.size(); ++index) {
    if (!listed.vehicles.contains(all.bindings[index].vehicle)) continue;
    own.bindings.push_back(all.bindings[index]);
    if (own.hashes && all.hashes) own.hashes->push_back((*all.hashes)[index]);
  }
  std::ranges::copy_if(all.floors, std::back_inserter(own.floors),
                       [&](const roster::Floor& floor) { return listed.vehicles.contains(floor.vehicle); });
  std::filesystem::path file = folder / (listed.name + ".bindings");
  roster::write_bindings(file, own, authority);
  return file;
}

Bound bind(const cluster::Directory& directory, const PseudonymList& list,
           const std::filesystem::path& folder, admin::Risk risk) {
  admin::Publication next(directory);
  next.require_newest();
  cluster::Cluster& draft = next.draft();
  const wire::SigningKey authority = directory.authority();
  Ledger ledger(directory.ledger_path());
  require_latest(ledger, next, risk);
  const std::uint64_t before = ledger.entries();
  take_withdrawals(ledger, draft);
  const auto missed = floors_missed(ledger, draft);
  Bound bound{enter_list(list, ledger, next)};
  for (const auto& [vehicle, number] : missed) {
    ledger.withdraw_all({vehicle, number});
    bound.unbound.push_back(next.registry().name_of(vehicle));
  }
  make_folders(folder);
  // No gateway gets a binding until it is both in the ledger and audited.
  ledger.commit();
  const std::uint64_t audited = std::exchange(draft.ledger_entries, ledger.entries());
  for (const Withdrawal& act : ledger.withdrawals()) draft.withdrawals.end(act.hash, act.end);
  for (const auto& [vehicle, number] : ledger.floors())
    draft.withdrawals.floors[vehicle].raise(number, bound.raised_for[vehicle]);
  for (const geonet::CertificateId pseudonym : ledger.withdrawn())
    draft.withdrawals.end(hash_of(pseudonym, authority.seed()), cluster::Withdrawals::kAtOnce);
  if (before < audited) next.note(kLedgerRestored, "", fmt::format("{} entries are lost", audited - before));
  if (ledger.entries() > std::min(before, audited)) {
    const std::uint64_t unaudited = before - std::min(before, audited);
    next.note(list.purpose == Purpose::kBind ? "bind" : "withdraw", "",
              fmt::format("{} of {}", counted(bound.changed + unaudited, "pseudonym"),
                          counted(bound.vehicles, "vehicle")));
  }
  if (ledger.entries() != audited || before != audited ||
      draft.withdrawals != next.before().cluster->withdrawals)
    bound.published = next.publish();

  const roster::BindingList in_force = bindings_in_force(ledger, draft, authority);
  for (const auto& [key, gateway] : draft.gateways) {
    if (!gateway.is_revoked)
      bound.files.push_back(write_bindings_of(key, draft, in_force, authority, folder));
  }
  return bound;
}

}  // namespace harborline::binding
