// A node with an old cluster file lists none of the nodes that were added since, and they may be all that can
// bring it the new one. So each has the authority's word that its key is a node's, which opens a link for
// that file alone.
#pragma once

#include "wire/keys.h"

namespace harborline::cluster {

inline constexpr std::string_view kWarrantPurpose = "harborline node warrant";

inline wire::Signature warrant_for(const wire::PublicKey& node, const wire::SigningKey& authority) {
  return authority.sign(kWarrantPurpose, node);
}

inline bool is_warrant(const wire::Signature& warrant, const wire::PublicKey& node,
                       const wire::PublicKey& authority) {
  return wire::verify(authority, kWarrantPurpose, node, warrant);
}

}  // namespace harborline::cluster
