// A gateway's bindings, and what the nodes make of a report by them.
#pragma once

#include "binding/bind.h"
#include "tests/backup/site.h"

namespace harborline::backup {

inline roster::BindingList deployed(const Site& site) {
  return binding::bindings_in_force(binding::Ledger(site.directory().ledger_path()), *site.file().cluster,
                                    site.directory().authority());
}

inline bool has_weight(const roster::BindingList& list, const cluster::Cluster& cluster,
                       geonet::CertificateId pseudonym, WallTime at = read_clocks().wall) {
  const auto bound = std::ranges::find(list.bindings, pseudonym, &roster::Binding::pseudonym);
  if (bound == list.bindings.end() || bound->expires <= at) return false;
  const auto listed = std::ranges::find(list.floors, bound->vehicle, &roster::Floor::vehicle);
  const std::uint64_t floor = listed != list.floors.end() ? listed->number : 0;
  if (!list.hashes) return cluster.withdrawals.allow_bindings(bound->vehicle, floor);
  return cluster.withdrawals.allow(
      {.sender = {bound->vehicle},
       .report = {.measured = at},
       .signers = wire::Signers{floor, list.hashes->at(bound - list.bindings.begin())}});
}

}  // namespace harborline::backup
