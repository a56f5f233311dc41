// The authority can sign any operator into the cluster file, but must first reach the nodes to learn the
// newest one. So its own key opens a link too, as an administrator's does.
#pragma once

#include "wire/keys.h"

namespace harborline::cluster {

// The name on the records of what is done with that key.
inline constexpr const char* kAuthorityName = "authority";

// The X25519 form of the authority's Ed25519 key.
wire::SecretKey link_key_of(const wire::SigningKey& authority);
bool is_link_key_of(const wire::PublicKey& authority, const wire::PublicKey& key);

}  // namespace harborline::cluster
