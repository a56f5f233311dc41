#pragma once

#include "settings/host_port.h"

namespace harborline::mqtt {

struct Broker {
  HostPort address;
  bool uses_tls = false;
  std::filesystem::path ca_file;  // Without one, the system's authorities are trusted.
  std::filesystem::path certificate_file, key_file;
  std::string username, password;
  std::string client_id_prefix = "harborline";

  // Every broker takes an id of up to 23 letters and digits, as the default prefix gives.
  std::string client_id(std::uint64_t hash) const;
};

// Reads broker, tls, ca_file, certificate_file, key_file, username, password_file and client_id_prefix.
// Throws Error.
Broker read_broker(TomlSection& section);

// A secret, as an editor saves it. Throws Error.
std::string first_line_of(const std::filesystem::path& path);

bool is_filter(const std::string& text);
bool is_topic(const std::string& text);
// A name as one level of a topic. Each byte that a topic gives a meaning to, or forbids, becomes %XX.
std::string topic_level(std::string_view name);

}  // namespace harborline::mqtt
