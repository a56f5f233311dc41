// The nodes that last served a vehicle, kept for its next run, which may find none of its seeds left.
#pragma once

#include "wire/credentials.h"

namespace harborline::client {

// None if the file is missing or damaged, or was written for other credentials.
std::vector<wire::Contact> read_contacts(const std::filesystem::path& path, const wire::Certificate& owner);
// False if it can't be written.
bool write_contacts(const std::filesystem::path& path, const wire::Certificate& owner,
                    const std::vector<wire::Contact>& contacts);

}  // namespace harborline::client
