// Binding pseudonyms to enrolled vehicles. Each call checks everything before it changes anything.
#pragma once

#include "binding/entering.h"

namespace harborline::binding {

// Throws Error if the cluster has known a later one, unless the risk is accepted that a
// pseudonym which this one lacks is bound a second time.
void require_latest(const Ledger& ledger, admin::Publication& next, admin::Risk risk);

// Gives the draft the withdrawals that only the ledger knows of.
void take_withdrawals(const Ledger& ledger, cluster::Cluster& draft);

// Of all vehicles, as far as the withdrawals of both allow. None are of a vehicle whose floor the ledger
// lacks.
roster::BindingList bindings_in_force(const Ledger& ledger, const cluster::Cluster& cluster,
                                      const wire::SigningKey& authority);

// Writes NAME.bindings in the folder.
std::filesystem::path write_bindings_of(const wire::PublicKey& gateway, const cluster::Cluster& cluster,
                                        const roster::BindingList& all, const wire::SigningKey& authority,
                                        const std::filesystem::path& folder);

struct Bound : Entered {
  std::optional<admin::Published> published;
  std::vector<std::string> unbound;  // Vehicles that lost every pseudonym, as the ledger lacked their floor.
  Paths files;                       // One for each gateway.
};

// Or withdraws them, if that is the list's purpose.
Bound bind(const cluster::Directory& directory, const PseudonymList& list,
           const std::filesystem::path& folder, admin::Risk risk);

}  // namespace harborline::binding
