#include "wire/credentials.h"

#include "wire/key_file.h"

namespace harborline::wire {
namespace {

constexpr std::string_view kKind = "vehicle";

}  // namespace

Credentials make_credentials(const SigningKey& authority, const Identity& identity, const SecretKey& key,
                             std::vector<Contact> seeds) {
  return {key, certify(authority, identity, key.public_key()), std::move(seeds)};
}

void write_credentials(const std::filesystem::path& path, const Credentials& credentials) {
  write_key_file(path, kKind, credentials);
}

Credentials read_credentials(const std::filesystem::path& path) {
  return read_key_file<Credentials>(path, kKind);
}

}  // namespace harborline::wire
