#pragma once

#include <filesystem>

#include "wire/certificate.h"
#include "wire/messages.h"

namespace harborline::wire {

// All that a vehicle needs in order to report.
struct Credentials {
  SecretKey key;
  Certificate certificate;
  std::vector<Contact> seeds;  // Nodes to ask first, and again whenever all others are silent.

  void fields(auto& io) {
    io(key, certificate, seeds);
    if (has_more(io, certificate.is_version_2())) certificate.sensor_fields(io);
  }
};

Credentials make_credentials(const SigningKey& authority, const Identity& identity, const SecretKey& key,
                             std::vector<Contact> seeds);

void write_credentials(const std::filesystem::path& path, const Credentials& credentials);
Credentials read_credentials(const std::filesystem::path& path);

}  // namespace harborline::wire
