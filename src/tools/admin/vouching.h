#pragma once

#include "admin/survey.h"

namespace harborline::admin {

struct Vouched {
  RegionId region{};
  bool served = false;
  std::string refusal;                  // Why no replica took the vouch, if none did.
  std::optional<Epoch> restarted_in{};  // If it was stuck, and the vouch has ended that.
  bool lacks_commits = false;           // So its vehicles have no weight until another vouch.
  bool had_copy = false;                // If not, it began empty.
};

// Gives every vehicle its open flags back. A region may have lost any dossier, as its home or as its holder.
using PutBackFlags = std::function<void()>;

// Gives the order for a region, with the authority's signature. Throws Error if it can't.
using SignVouch = std::function<host::Vouch(RegionId)>;

// Says which member is running beyond a cut from the node `vouched`, if another node shows that one is.
std::optional<std::string> sign_of_a_cut(const Survey& survey, const NodeView& vouched, const Route& route);

// Has each region restart from the newest copy within reach, and waits to see it served. With `regions`
// empty, that is every region that stays unserved.
std::vector<Vouched> vouch(link::OperatorClient& client, std::vector<RegionId> regions, const SignVouch& sign,
                           const PutBackFlags& put_back_flags);

// Publishes the restarts, so that the nodes which were given up lead nothing once they have the cluster file.
void fence(const cluster::Directory& directory, std::span<const Vouched> outcomes);

// From "r7" or "7". Throws Error if the city has no such region.
RegionId region_named(const City& city, std::string_view name);

}  // namespace harborline::admin
