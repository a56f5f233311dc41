#pragma once

#include "admin/publication.h"

namespace harborline::admin {

struct Vouched {
  RegionId region{};
  bool served = false;
  std::string refusal;                  // Why no replica took the vouch, if none did.
  std::optional<Epoch> restarted_in{};  // If it was stuck, and the vouch has ended that.
};

// Gives the order for a region, with the authority's signature. Throws Error if it can't.
using SignVouch = std::function<host::Vouch(RegionId)>;

// Says which member is running beyond a cut from the node `vouched`, if another node shows that one is.
std::optional<std::string> sign_of_a_cut(const Survey& survey, const NodeView& vouched, const Route& route);

// Merges the rows of all that answer. Then it has each region restart from the newest copy within reach, and
// waits to see it served. With `regions` empty, that is every region that stays unserved. One that is
// served by a vouch that has no fence yet counts as restarted now, with no second vouch. Throws Error,
// also if it refuses the risk and too few of the panel answer.
std::vector<Vouched> vouch(link::OperatorClient& client, std::vector<RegionId> regions, const SignVouch& sign,
                           Risk risk);

// Publishes the restarts, so that the nodes which were given up lead nothing once they have the cluster file.
void fence(const cluster::Directory& directory, std::span<const Vouched> outcomes);

// From "r7" or "7". Throws Error if the city has no such region.
RegionId region_named(const City& city, std::string_view name);

}  // namespace harborline::admin
