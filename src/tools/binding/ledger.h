// Every pseudonym that was ever bound, beside the authority's key. Nothing is ever taken out.
#pragma once

#include "node/database.h"
#include "roster/bindings.h"

namespace harborline::binding {

// What is entered is lost unless it is committed. Every call may throw Error.
class Ledger {
 public:
  explicit Ledger(const std::filesystem::path& path);

  // Returns whose the pseudonym is. If that is this vehicle, it takes the new expiry.
  VehicleId enter(const roster::Binding& binding);
  // Withdraws every pseudonym of the vehicle, under a number above this one.
  void withdraw_all(const roster::Withdrawal& missed);
  void commit();

  // Counts the changes of all time, so an old copy has fewer.
  std::uint64_t entries() const { return entries_; }
  std::vector<roster::Binding> in_force(WallTime now) const;
  std::vector<roster::Withdrawal> withdrawals() const;

 private:
  node::Database database_;
  node::Statement write_;
  node::Statement read_;
  std::uint64_t entries_ = 0;
};

}  // namespace harborline::binding
