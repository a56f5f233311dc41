#pragma once

#include "model/report.h"
#include "wire/keys.h"

namespace harborline::wire {

// The authority's word that a key speaks for a vehicle.
struct Certificate {
  Identity identity;
  PublicKey key{};
  Signature signature{};

  void fields(auto& io) { io(identity, key, signature); }
};

Certificate certify(const SigningKey& authority, const Identity& identity, const PublicKey& key);
bool verify(const PublicKey& authority, const Certificate& certificate);

}  // namespace harborline::wire
