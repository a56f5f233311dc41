// What a vehicle keeps of the nodes for its next run, which may find none of its seeds left.
#pragma once

#include "wire/credentials.h"

namespace harborline::client {

struct KnownNodes {
  std::vector<wire::Contact> contacts;  // Those that last served it.
  std::vector<wire::PublicKey> revoked_keys;

  void fields(auto& io) { io(contacts, revoked_keys); }
};

// None if the file is missing or damaged, or was written for other credentials.
KnownNodes read_contacts(const std::filesystem::path& path, const wire::Certificate& owner);
// False if it can't be written.
bool write_contacts(const std::filesystem::path& path, const wire::Certificate& owner,
                    const KnownNodes& nodes);

}  // namespace harborline::client
