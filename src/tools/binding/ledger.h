// Every pseudonym that was ever bound, beside the authority's key. Nothing is ever taken out.
#pragma once

#include <map>

#include "node/database.h"
#include "roster/bindings.h"

namespace harborline::binding {

// What is entered is lost unless it is committed. Every call may throw Error.
class Ledger {
 public:
  // A copy is `as_of` the time when it was taken: what was in force then had not been withdrawn.
  explicit Ledger(const std::filesystem::path& path, WallTime as_of = read_clocks().wall);

  // A gateway may then have a pseudonym that this copy lacks, so every withdrawal gets a number.
  void allow_for_lost_entries() { may_lack_entries_ = true; }
  // Returns whose the pseudonym is. If that is this vehicle, it takes the new expiry. One that is given a
  // past expiry is withdrawn, and never takes a later one.
  VehicleId enter(const roster::Binding& binding);
  // Withdraws every pseudonym of the vehicle, under a number above this one.
  void withdraw_all(const roster::Withdrawal& missed);
  void commit();
  // Adds what another copy knows, and commits. Call it once at most.
  void merge(const std::filesystem::path& copy, WallTime as_of);

  struct Taken {
    std::vector<geonet::CertificateId> pseudonyms;
    bool has_shortened = false;  // Some other expires sooner than it did.
  };
  // What `enter` has withdrawn here.
  const std::map<VehicleId, Taken>& taken() const { return taken_; }
  // How many of those that were entered here stayed withdrawn.
  std::size_t kept_out() const { return kept_out_; }

  // Counts the changes of all time, so an old copy has fewer.
  std::uint64_t entries() const { return entries_; }
  std::vector<roster::Binding> in_force(WallTime now) const;
  std::vector<roster::Withdrawal> withdrawals() const;
  // Of the vehicles that have had one of those, and without the rows that may simply have expired.
  std::vector<geonet::CertificateId> withdrawn() const;

 private:
  node::Database database_;
  node::Statement write_;
  node::Statement read_;
  node::Statement number_;
  bool may_lack_entries_ = false;
  std::map<VehicleId, Taken> taken_;
  std::size_t kept_out_ = 0;
  std::uint64_t entries_ = 0;
};

}  // namespace harborline::binding
