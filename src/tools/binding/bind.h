// Binding pseudonyms to enrolled vehicles. Each call checks everything before it changes anything.
#pragma once

#include "admin/publication.h"
#include "binding/ledger.h"
#include "binding/pseudonym_list.h"

namespace harborline::binding {

// The act of going on with a ledger that has lost entries.
inline constexpr const char* kLedgerRestored = "ledger_restored";

// Throws Error if the cluster has known a later one, unless the risk is accepted that a
// pseudonym which this one lacks is bound a second time.
void require_latest(const Ledger& ledger, admin::Publication& next, admin::Risk risk);

// Gives the draft the withdrawals that only the ledger knows of.
void take_withdrawals(const Ledger& ledger, cluster::Cluster& draft);

// Without those of a vehicle whose latest withdrawal the ledger lacks, since any may be the stolen one.
std::vector<roster::Binding> bindings_in_force(const Ledger& ledger, const cluster::Cluster& cluster);

// Writes NAME.bindings in the folder.
std::filesystem::path write_bindings_of(const wire::PublicKey& gateway, const cluster::Cluster& cluster,
                                        std::span<const roster::Binding> all,
                                        const wire::SigningKey& authority,
                                        const std::filesystem::path& folder);

struct Bound {
  std::uint64_t changes = 0;
  std::size_t kept_out = 0;  // Pseudonyms in the list that had been withdrawn.
  std::optional<admin::Published> published;
  std::vector<std::string> unbound;  // Vehicles that lost every pseudonym, as the ledger lacked a withdrawal.
  Paths files;                       // One for each gateway.
};

Bound bind(const cluster::Directory& directory, PseudonymList list, const std::filesystem::path& folder,
           admin::Risk risk);

}  // namespace harborline::binding
