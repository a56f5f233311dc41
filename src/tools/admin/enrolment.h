// Giving vehicles their credentials, and taking them away. Each call checks every vehicle before it changes
// any.
#pragma once

#include "admin/application.h"
#include "admin/publication.h"

namespace harborline::admin {

struct Issued {
  cluster::Enrolment enrolment;
  std::filesystem::path file;
};

// Writes NAME.key in `folder` for each. A vehicle that is enrolled just so already gets its credentials
// again.
std::vector<Issued> enrol(const cluster::Directory& directory, const std::vector<Application>& vehicles,
                          const std::filesystem::path& folder);

// Revokes the vehicles' keys in the draft, and returns them as they are enrolled.
std::vector<cluster::Enrolment> revoke_vehicles(Publication& next, const std::vector<Application>& vehicles);

struct Rekeyed {
  std::vector<Issued> issued;
  Survey survey;
};

// Publishes the old keys' revocation, and issues new ones. A dossier goes by the name, so it is kept.
Rekeyed rekey(const cluster::Directory& directory, const std::vector<Application>& vehicles,
              const std::filesystem::path& folder);

}  // namespace harborline::admin
