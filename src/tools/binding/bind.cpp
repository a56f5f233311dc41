#include "binding/bind.h"

#include <sodium.h>

#include "base/contains.h"
#include "base/counted.h"
#include "base/replace_file.h"
#include "cluster/revocations.h"

namespace harborline::binding {
namespace {

constexpr std::size_t kMaxDoubtfulHashes = 1024;

// Returns how many vehicles it names. The rows of a vehicle with a `missed` withdrawal may have the stolen
// pseudonym.
std::size_t enter_all(const PseudonymList& list, const std::map<VehicleId, std::uint64_t>& missed,
                      cluster::Registry& registry, Ledger& ledger) {
  absl::flat_hash_map<std::string, VehicleId> vehicles;
  for (const ListedPseudonym& row : list.rows) {
    const auto [named, is_new] = vehicles.try_emplace(row.vehicle);
    if (is_new) named->second = vehicle_id(registry.name_as_enrolled(row.vehicle));
    if (is_new && !registry.find(named->second))
      throw Error("{}:{}: no vehicle named \"{}\" is enrolled", list.source, row.line, row.vehicle);
    if (missed.contains(named->second) && row.expires > read_clocks().wall) continue;
    if (const VehicleId holder = ledger.enter({row.pseudonym, named->second, row.expires});
        holder != named->second)
      throw Error("{}:{}: {} is bound to \"{}\", and a pseudonym binds once. Nothing was changed",
                  list.source, row.line, geonet::text_of(row.pseudonym), registry.name_of(holder));
  }
  return vehicles.size();
}

std::map<VehicleId, std::uint64_t> withdrawals_missed(const Ledger& ledger, const cluster::Cluster& cluster) {
  std::map<VehicleId, std::uint64_t> missed = cluster.withdrawals;
  for (const auto& [vehicle, number] : ledger.withdrawals()) {
    if (const auto listed = missed.find(vehicle); listed != missed.end() && listed->second <= number)
      missed.erase(listed);
  }
  return missed;
}

std::uint64_t hash_of(geonet::CertificateId pseudonym, const wire::Seed& secret) {
  const Bytes text = encode(std::tuple{std::string("withdrawn pseudonym"), pseudonym});
  std::array<std::uint64_t, 2> hash{};
  crypto_generichash(reinterpret_cast<std::uint8_t*>(hash.data()), sizeof hash, text.data(), text.size(),
                     secret.data(), secret.size());
  return hash.front();
}

// Takes out the rows that would revive a pseudonym which the cluster file has as withdrawn, and counts them.
std::size_t drop_withdrawn(PseudonymList& list, const cluster::Cluster& cluster, const wire::Seed& secret) {
  if (cluster.withdrawn.empty()) return 0;
  return std::erase_if(list.rows, [&, now = read_clocks().wall](const ListedPseudonym& row) {
    return row.expires > now && cluster.withdrawn.contains(hash_of(row.pseudonym, secret));
  });
}

// A row that arrives expired may withdraw a binding that the ledger has lost, or may just be old. The ledger
// keeps all of those out, and the cluster file has room for a few.
void list_pseudonyms(const Ledger& ledger, const wire::Seed& secret, cluster::Cluster& draft) {
  const std::vector<geonet::CertificateId> certain = ledger.withdrawn();
  for (const geonet::CertificateId pseudonym : certain) draft.withdrawn.insert(hash_of(pseudonym, secret));
  std::set<std::uint64_t> doubtful;
  for (const auto& [vehicle, number] : ledger.withdrawals()) {
    if (!ledger.taken().contains(vehicle)) continue;
    for (const geonet::CertificateId pseudonym : ledger.taken().at(vehicle).pseudonyms) {
      if (const auto hash = hash_of(pseudonym, secret); !draft.withdrawn.contains(hash))
        doubtful.insert(hash);
      if (draft.withdrawn.size() + doubtful.size() > certain.size() + kMaxDoubtfulHashes) return;
    }
  }
  draft.withdrawn.insert(doubtful.begin(), doubtful.end());
}

void list_withdrawals(const Ledger& ledger, const std::map<VehicleId, std::uint64_t>& missed,
                      const wire::Seed& secret, cluster::Cluster& draft) {
  list_pseudonyms(ledger, secret, draft);
  const auto is_listed = [&](geonet::CertificateId pseudonym) {
    return draft.withdrawn.contains(hash_of(pseudonym, secret));
  };
  for (const auto& [vehicle, number] : ledger.withdrawals()) {
    const auto taken = ledger.taken().find(vehicle);
    if (taken != ledger.taken().end() && !taken->second.has_shortened && !missed.contains(vehicle) &&
        number > draft.withdrawals[vehicle] && std::ranges::all_of(taken->second.pseudonyms, is_listed)) {
      cluster::WithdrawalRun& run = draft.withdrawal_runs[vehicle];
      if (run.last != draft.withdrawals[vehicle]) run = {.after = draft.withdrawals[vehicle]};
      run.last = number;
      for (const geonet::CertificateId pseudonym : taken->second.pseudonyms)
        run.pseudonyms.insert(hash_of(pseudonym, secret));
    }
    cluster::note_withdrawal(draft, vehicle, number);
  }
}

bool may_lack_entries(const Ledger& ledger, const cluster::Cluster& cluster) {
  return ledger.entries() < cluster.ledger_entries || cluster.incarnation > 0 ||
         contains(cluster.history, std::string(kLedgerRestored), &cluster::Act::kind);
}

}  // namespace

void require_latest(const Ledger& ledger, admin::Publication& next, admin::Risk risk) {
  if (ledger.entries() >= next.draft().ledger_entries || risk == admin::Risk::kAccept) return;
  throw Error(
      "{}: it has {} entries, and the cluster has known {}. Restore the latest copy or, if that is lost, "
      "run `harborline bind --force`",
      next.directory().ledger_path().string(), ledger.entries(), next.draft().ledger_entries);
}

void take_withdrawals(const Ledger& ledger, cluster::Cluster& draft) {
  for (const auto& [vehicle, number] : ledger.withdrawals()) {
    if (number <= draft.withdrawals[vehicle]) continue;
    draft.withdrawals[vehicle] = number;
    draft.earlier_withdrawals.erase(
        vehicle);  // The ledger knew those in between, and has not kept their numbers.
  }
}

std::vector<roster::Binding> bindings_in_force(const Ledger& ledger, const cluster::Cluster& cluster) {
  const auto missed = withdrawals_missed(ledger, cluster);
  std::vector<roster::Binding> bindings = ledger.in_force(read_clocks().wall);
  std::erase_if(bindings, [&](const roster::Binding& binding) { return missed.contains(binding.vehicle); });
  return bindings;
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

Bound bind(const cluster::Directory& directory, PseudonymList list, const std::filesystem::path& folder,
           admin::Risk risk) {
  admin::Publication next(directory);
  next.require_newest();
  Ledger ledger(directory.ledger_path());
  require_latest(ledger, next, risk);
  if (may_lack_entries(ledger, next.draft())) ledger.allow_for_lost_entries();
  const std::uint64_t before = ledger.entries();
  take_withdrawals(ledger, next.draft());
  const auto missed = withdrawals_missed(ledger, next.draft());
  const wire::Seed secret = directory.authority().seed();
  const std::size_t dropped = drop_withdrawn(list, next.draft(), secret);
  const std::size_t vehicles = enter_all(list, missed, next.registry(), ledger);
  Bound bound{ledger.entries() - before, dropped + ledger.kept_out()};
  for (const auto& [vehicle, number] : missed) {
    ledger.withdraw_all({vehicle, number});
    bound.unbound.push_back(next.registry().name_of(vehicle));
  }
  make_folders(folder);
  // No gateway gets a binding until it is both in the ledger and audited.
  ledger.commit();
  const std::uint64_t audited = std::exchange(next.draft().ledger_entries, ledger.entries());
  list_withdrawals(ledger, missed, secret, next.draft());
  if (before < audited) next.note(kLedgerRestored, "", fmt::format("{} entries are lost", audited - before));
  if (ledger.entries() > std::min(before, audited))
    next.note("bind", "",
              fmt::format("{} of {}", counted(ledger.entries() - std::min(before, audited), "pseudonym"),
                          counted(vehicles, "vehicle")));
  if (bound.changes > 0 || before != audited ||
      next.draft().withdrawals != next.before().cluster->withdrawals)
    bound.published = next.publish();

  const std::vector<roster::Binding> in_force = bindings_in_force(ledger, next.draft());
  for (const auto& [key, gateway] : next.draft().gateways) {
    if (!gateway.is_revoked)
      bound.files.push_back(write_bindings_of(key, next.draft(), in_force, directory.authority(), folder));
  }
  return bound;
}

}  // namespace harborline::binding
