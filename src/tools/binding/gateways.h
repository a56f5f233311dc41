// Changes to which gateway speaks for which vehicles. Each throws Error, and then has changed nothing.
#pragma once

#include "admin/publication.h"
#include "convert/senders_file.h"

namespace harborline::binding {

struct GatewayApplication {
  std::string name;
  std::vector<convert::Sender> senders;
  // With neither, a gateway stays as it was, and a new one's vehicles are one group.
  std::optional<std::string> group;
  bool independent = false;
};

struct AddedGateway {
  cluster::Gateway gateway;
  admin::Published published;
  Paths files;
};

// Enrols the senders, and writes NAME.key and NAME.bindings in `folder`. A gateway of that name keeps its
// key, and speaks for these vehicles in place of those that it had.
AddedGateway add_gateway(const cluster::Directory& directory, const GatewayApplication& application,
                         const std::filesystem::path& folder);

// In the draft.
void revoke_gateway(admin::Publication& next, const std::string& name);

// "40 vehicles, all of the group "buses"".
std::string description_of(const cluster::Gateway& gateway);

}  // namespace harborline::binding
