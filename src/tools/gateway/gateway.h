#pragma once

#include <filesystem>
#include <string>

namespace harborline::gateway {

// Both take a gateway's TOML file, and throw Error. This one returns on SIGTERM or SIGINT.
void run_gateway(const std::filesystem::path& config_file);
// Asks the gateway that runs on it.
std::string ask_status(const std::filesystem::path& config_file, bool as_json);

}  // namespace harborline::gateway
