#include "mqtt/broker.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <mosquitto.h>

#include "base/file.h"

namespace harborline::mqtt {
namespace {

constexpr std::uint16_t kPlainPort = 1883;
constexpr std::uint16_t kTlsPort = 8883;

bool is_text(const std::string& text) {
  return !text.empty() && text.size() <= UINT16_MAX &&
         mosquitto_validate_utf8(text.data(), static_cast<int>(text.size())) == MOSQ_ERR_SUCCESS;
}

}  // namespace

std::string first_line_of(const std::filesystem::path& path) {
  const std::string text = InputFile(path).read_all(UINT16_MAX);
  const absl::string_view rest = absl::StripPrefix(text, "\xEF\xBB\xBF");
  return std::string(rest.substr(0, rest.find_first_of("\r\n")));
}

std::string Broker::client_id(std::uint64_t hash) const {
  return fmt::format("{}{:012x}", client_id_prefix, hash >> 16);
}

Broker read_broker(TomlSection& section) {
  Broker broker;
  std::filesystem::path password_file;
  section.file("ca_file", broker.ca_file);
  section.file("certificate_file", broker.certificate_file);
  section.file("key_file", broker.key_file);
  section.text("username", broker.username);
  section.file("password_file", password_file);
  section.text("client_id_prefix", broker.client_id_prefix);
  section.require(is_text(broker.client_id(0)), "client_id_prefix has a letter that MQTT forbids");
  const bool has_tls_files = !broker.ca_file.empty() || !broker.certificate_file.empty();
  broker.uses_tls = has_tls_files;
  section.flag("tls", broker.uses_tls);
  broker.address.port = broker.uses_tls ? kTlsPort : kPlainPort;
  read_host_port(section, "broker", broker.address);
  section.demand("broker", !broker.address.host.empty());
  section.require(broker.uses_tls || !has_tls_files, "tls is false, so it takes no certificates");
  section.demand("key_file", broker.certificate_file.empty() || !broker.key_file.empty());
  section.demand("certificate_file", broker.key_file.empty() || !broker.certificate_file.empty());
  section.demand("username", password_file.empty() || !broker.username.empty());
  if (!password_file.empty()) broker.password = first_line_of(password_file);
  return broker;
}

bool is_filter(const std::string& text) {
  return is_text(text) && mosquitto_sub_topic_check(text.c_str()) == MOSQ_ERR_SUCCESS;
}

bool is_topic(const std::string& text) {
  return is_text(text) && mosquitto_pub_topic_check(text.c_str()) == MOSQ_ERR_SUCCESS;
}

std::string topic_level(std::string_view name) {
  const bool is_sound = is_text(std::string(name));
  std::string level;
  for (const char letter : name) {
    const bool is_special = std::string_view("/+#%$").find(letter) != std::string_view::npos;
    if (is_special || (!is_sound && !absl::ascii_isprint(letter))) {
      level += fmt::format("%{:02X}", static_cast<unsigned char>(letter));
    } else {
      level += letter;
    }
  }
  return level;
}

}  // namespace harborline::mqtt
