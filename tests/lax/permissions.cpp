#include "host/permissions.h"

namespace harborline::host {

std::optional<std::string> objection_to(const RequestBody&, const wire::PublicKey&, const cluster::Cluster&) {
  return std::nullopt;
}

bool allows_inquiry(ByteView, const cluster::Cluster&) { return true; }

}  // namespace harborline::host
