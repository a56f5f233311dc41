// Every pseudonym that was ever bound or withdrawn, beside the authority's key. Nothing is ever taken out.
#pragma once

#include "node/database.h"
#include "roster/bindings.h"

namespace harborline::binding {

// The act that ends a pseudonym. Of several, the earliest end wins.
struct Withdrawal {
  geonet::CertificateId pseudonym{};
  VehicleId vehicle{};
  WallTime end;
  wire::PseudonymHash hash{};
};

// What is entered is lost unless it is committed. Every call may throw Error.
class Ledger {
 public:
  // A copy is `as_of` the time when it was taken: what was in force then had not been withdrawn.
  explicit Ledger(const std::filesystem::path& path, WallTime as_of = read_clocks().wall);

  struct Entry {
    VehicleId vehicle{};
    WallTime expires;
    bool is_final = false;  // It can take no later expiry.
  };
  std::optional<Entry> find(geonet::CertificateId pseudonym);
  // The earliest of its withdrawals, even if it was never bound.
  WallTime end_of(geonet::CertificateId pseudonym);

  void enter(const roster::Binding& binding);
  // Returns whether its end is the earliest. It is kept as WallTime{} if it has passed.
  bool withdraw(const Withdrawal& act, WallTime now);
  // Stops the vehicle's older bindings as a whole.
  void raise_floor(VehicleId vehicle, WallTime now);
  // Withdraws every pseudonym of the vehicle, under a floor above this one.
  void withdraw_all(const roster::Floor& missed);
  void commit();
  // Adds what another copy knows, and commits. Call it once at most.
  void merge(const std::filesystem::path& copy, WallTime as_of);

  // Counts the changes of all time, so an old copy has fewer.
  std::uint64_t entries() const { return entries_; }
  std::vector<roster::Binding> in_force(WallTime now) const;
  std::vector<Withdrawal> withdrawals() const;
  std::vector<roster::Floor> floors() const;
  // Those that a floor stands for, without the rows that may simply have expired.
  std::vector<geonet::CertificateId> withdrawn() const;

 private:
  node::Database database_;
  node::Statement find_;
  node::Statement end_of_;
  node::Statement enter_;
  node::Statement mark_;
  node::Statement withdraw_;
  node::Statement cut_short_;
  std::uint64_t entries_ = 0;
};

}  // namespace harborline::binding
