#include "gateway/gateway.h"

#include "cli/command.h"

namespace harborline::cli {
namespace {

Action declare(CLI::App& app) {
  auto config = std::make_shared<std::string>();
  app.add_option("--config", *config, "Its TOML file")->required();
  return [config] {
    gateway::run_gateway(*config);
    return 0;
  };
}

const Command kGateway{"gateway", "Take CPMs and SDSMs over UDP and MQTT, and publish scenes", declare};

}  // namespace
}  // namespace harborline::cli
