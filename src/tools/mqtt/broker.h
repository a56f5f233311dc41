#pragma once

#include "settings/host_port.h"

namespace harborline::mqtt {

struct Broker {
  HostPort address;
  bool uses_tls = false;
  std::filesystem::path ca_file;  // Without one, the system's authorities are trusted.
  std::filesystem::path certificate_file, key_file;
  std::string username, password;
};

// Reads broker, tls, ca_file, certificate_file, key_file, username and password_file. Throws Error.
Broker read_broker(TomlSection& section);

bool is_filter(const std::string& text);
bool is_topic(const std::string& text);
// A name as one level of a topic. Each byte that a topic gives a meaning to, or forbids, becomes %XX.
std::string topic_level(std::string_view name);

}  // namespace harborline::mqtt
