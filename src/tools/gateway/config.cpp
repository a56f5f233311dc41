#include "gateway/config.h"

#include "base/cores.h"
#include "base/file.h"

namespace harborline::gateway {
namespace {

// Enough for a whole city's signed messages. Each more costs a little in waking.
constexpr std::size_t kMostThreadsByDefault = 4;

UdpInput read_udp(TomlSection& section) {
  UdpInput input;
  read_host_port(section, "listen", input.listen);
  section.demand("listen", !input.listen.host.empty());
  section.number("prefix_bytes", input.prefix_bytes, 0, 1024);
  return input;
}

MqttInput read_mqtt(TomlSection& section) {
  MqttInput input{mqtt::read_broker(section), section.texts("topics")};
  section.demand("topics", !input.topics.empty());
  for (const std::string& topic : input.topics)
    section.require(mqtt::is_filter(topic), fmt::format("topics: \"{}\" is no MQTT filter", topic));
  return input;
}

}  // namespace

Config read_config(const std::filesystem::path& path) {
  Config config{.threads = std::min(available_cores(), kMostThreadsByDefault)};
  TomlSection::read_all(parse_toml(InputFile(path).read_all(16 << 20), path.string()), [&](TomlSection& top) {
    top.file("key", config.key);
    top.number("threads", config.threads, 1, 256);
    read_host_port(top, "metrics", config.metrics);
    for (const auto& file : top.files("roots")) config.roots.push_back(geonet::read_certificate_file(file));
    for (const auto& file : top.files("authorities"))
      config.authorities.push_back(geonet::read_certificate_file(file));
    top.number("unbound_senders", config.unbound_senders, 0, 100'000);
    top.tables("udp", [&](TomlSection& section) { config.udp.push_back(read_udp(section)); });
    top.tables("mqtt", [&](TomlSection& section) { config.mqtt.push_back(read_mqtt(section)); });
    top.tables("scenes",
               [&](TomlSection& section) { config.scenes.push_back(broadcast::read_output(section)); });
    top.demand("[[udp]], [[mqtt]] or [[scenes]]",
               !config.udp.empty() || !config.mqtt.empty() || !config.scenes.empty());
    top.demand("key", !config.key.empty());
  });
  return config;
}

}  // namespace harborline::gateway
