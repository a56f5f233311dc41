// A gateway's TOML file. docs/standard-messages.md explains each key.
#pragma once

#include "broadcast/output.h"
#include "gateway/udp_intake.h"
#include "geonet/certificate.h"
#include "mqtt/broker.h"

namespace harborline::gateway {

struct MqttInput {
  mqtt::Broker broker;
  std::vector<std::string> topics;
};

struct Config {
  std::filesystem::path key;
  std::size_t threads = 1;
  HostPort metrics{"127.0.0.1", 8500};
  std::vector<geonet::Certificate> roots, authorities;
  std::size_t unbound_senders = 1000;
  std::vector<UdpInput> udp;
  std::vector<MqttInput> mqtt;
  std::vector<broadcast::Output> scenes;

  std::filesystem::path bindings() const { return std::filesystem::path(key).replace_extension(".bindings"); }
};

// Throws Error, naming the file and the line.
Config read_config(const std::filesystem::path& path);

}  // namespace harborline::gateway
