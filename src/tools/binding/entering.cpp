#include "binding/entering.h"

#include <sodium.h>

namespace harborline::binding {
namespace {

// `bind` withdraws what its ledger does not have in force only while the cluster file has fewer withdrawals
// than this. Each takes 8 bytes there for good, and a list may have millions of rows that are simply old.
constexpr std::size_t kRoomForExpiredRows = 1024;

class Entering {
 public:
  Entering(Ledger& ledger, admin::Publication& next)
      : ledger_(ledger),
        cluster_(next.draft()),
        secret_(next.directory().authority().seed()),
        missed_(floors_missed(ledger, cluster_)) {}

  // Returns whether that is news to the ledger.
  bool withdraw(const roster::Binding& row) {
    const wire::PseudonymHash hash = hash_of(row.pseudonym, secret_);
    const bool is_news = ledger_.withdraw({row.pseudonym, row.vehicle, row.expires, hash}, now_);
    entered.withdrawn += is_news ? 1 : 0;
    // Even a repeat must stop bindings that name no signers, since some may be from a lost time.
    if (cluster_.format >= cluster::kFormatOfSigners) {
      cluster_.withdrawals.floors[row.vehicle].needs_signers = true;
    } else if (row.expires > now_ || missed_.contains(row.vehicle)) {
      to_raise_.insert(row.vehicle);
    } else {
      entered.raised_for[row.vehicle].insert(hash);
    }
    return is_news;
  }

  // Likewise. A past expiry asks for a withdrawal, and no other does, whatever the ledger has or has lost.
  bool bind(roster::Binding row, const std::optional<Ledger::Entry>& known) {
    if (row.expires <= now_) return withdraw_expired(row, known);
    const WallTime listed = row.expires;
    if (!limit_to_its_end(row, known) || (known && known->expires == row.expires)) return false;
    if (known && known->expires > listed && row.expires == listed)
      throw Error("the pseudonym is bound until later. To bring its end forward, run `harborline withdraw`");
    ledger_.enter(row);
    return true;
  }

  void finish() {
    for (const VehicleId vehicle : to_raise_) {
      entered.raised_for.erase(vehicle);
      ledger_.raise_floor(vehicle, now_);
    }
    for (const auto& [vehicle, pseudonyms] : entered.raised_for) ledger_.raise_floor(vehicle, now_);
  }

  Entered entered;

 private:
  bool withdraw_expired(const roster::Binding& row, const std::optional<Ledger::Entry>& known) {
    if (known && known->expires > now_) return withdraw(row);
    const bool is_repeat =
        known && (known->is_final ? known->expires <= row.expires : known->expires == row.expires);
    if (is_repeat) return false;
    if (!known || !known->is_final) {
      require_room();
      ledger_.enter(row);
    }
    return withdraw(row);
  }

  // Before there are signers, a row that is simply old would shut its whole vehicle out.
  void require_room() {
    const std::size_t room = cluster_.format >= cluster::kFormatOfSigners ? kRoomForExpiredRows : 0;
    if (cluster_.withdrawals.ends.size() + ++expired_rows_ <= room) return;
    throw Error(
        "the row has expired, which asks for a withdrawal, and the cluster takes {} such rows in all. Give "
        "--skip-expired if they are simply old, and run `harborline withdraw` on any that must be ended",
        room);
  }

  // False if nothing is left of it.
  bool limit_to_its_end(roster::Binding& row, const std::optional<Ledger::Entry>& known) {
    WallTime end = known && known->is_final ? known->expires : ledger_.end_of(row.pseudonym);
    if (!cluster_.withdrawals.ends.empty())
      end = std::min(end, cluster_.withdrawals.end_of(hash_of(row.pseudonym, secret_)));
    entered.kept_out += row.expires > end ? 1 : 0;
    row.expires = std::min(row.expires, end);
    return row.expires > now_ && !missed_.contains(row.vehicle);
  }

  Ledger& ledger_;
  cluster::Cluster& cluster_;
  wire::Seed secret_;
  std::map<VehicleId, std::uint64_t> missed_;
  WallTime now_ = read_clocks().wall;
  std::size_t expired_rows_ = 0;
  std::set<VehicleId> to_raise_;
};

}  // namespace

wire::PseudonymHash hash_of(geonet::CertificateId pseudonym, const wire::Seed& secret) {
  const Bytes text = encode(std::tuple{std::string("withdrawn pseudonym"), pseudonym});
  std::array<std::uint64_t, 2> hash{};
  crypto_generichash(reinterpret_cast<std::uint8_t*>(hash.data()), sizeof hash, text.data(), text.size(),
                     secret.data(), secret.size());
  return wire::PseudonymHash{hash.front()};
}

std::map<VehicleId, std::uint64_t> floors_missed(const Ledger& ledger, const cluster::Cluster& cluster) {
  std::map<VehicleId, std::uint64_t> own;
  for (const auto& [vehicle, number] : ledger.floors()) own[vehicle] = number;
  std::map<VehicleId, std::uint64_t> missed;
  for (const auto& [vehicle, floor] : cluster.withdrawals.floors) {
    if (floor.number > own[vehicle]) missed[vehicle] = floor.number;
  }
  return missed;
}

Entered enter_list(const PseudonymList& list, Ledger& ledger, admin::Publication& next) {
  cluster::Registry& registry = next.registry();
  Entering entering(ledger, next);
  absl::flat_hash_map<std::string, VehicleId> vehicles;
  for (const ListedPseudonym& listed : list.rows) {
    try {
      const auto [named, is_new] = vehicles.try_emplace(listed.vehicle);
      if (is_new) named->second = vehicle_id(registry.name_as_enrolled(listed.vehicle));
      if (is_new && !registry.find(named->second))
        throw Error("no vehicle named \"{}\" is enrolled", listed.vehicle);
      const roster::Binding row{listed.pseudonym, named->second, listed.expires};
      const std::optional<Ledger::Entry> known = ledger.find(row.pseudonym);
      if (known && known->vehicle != row.vehicle)
        throw Error("{} is bound to \"{}\", and a pseudonym binds once", geonet::text_of(row.pseudonym),
                    registry.name_of(known->vehicle));
      if (list.purpose == Purpose::kWithdraw ? entering.withdraw(row) : entering.bind(row, known))
        ++entering.entered.changed;
    } catch (const Error& error) {
      throw Error("{}:{}: {}. Nothing was changed", list.source, listed.line, error.what());
    }
  }
  entering.finish();
  entering.entered.vehicles = vehicles.size();
  return entering.entered;
}

}  // namespace harborline::binding
