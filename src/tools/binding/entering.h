// Enters a list of pseudonyms in the ledger.
#pragma once

#include <map>
#include <set>

#include "admin/publication.h"
#include "binding/ledger.h"
#include "binding/pseudonym_list.h"

namespace harborline::binding {

// The act of going on with a ledger that has lost entries.
inline constexpr const char* kLedgerRestored = "ledger_restored";

wire::PseudonymHash hash_of(geonet::CertificateId pseudonym, const wire::Seed& secret);

// The cluster's floors that are above the ledger's. Any pseudonym of those vehicles may be the stolen one.
std::map<VehicleId, std::uint64_t> floors_missed(const Ledger& ledger, const cluster::Cluster& cluster);

struct Entered {
  std::size_t vehicles = 0;   // That the list names.
  std::size_t changed = 0;    // Rows.
  std::size_t withdrawn = 0;  // Of those.
  std::size_t kept_out = 0;   // Rows that go beyond an earlier withdrawal.
  // Of the vehicles whose floors it raised for nothing but withdrawals at once.
  std::map<VehicleId, std::set<wire::PseudonymHash>> raised_for{};
};

// Throws Error, naming the line, for a vehicle that is not enrolled or is not the pseudonym's, and for a row
// that only `withdraw` may act on.
Entered enter_list(const PseudonymList& list, Ledger& ledger, admin::Publication& next);

}  // namespace harborline::binding
