#pragma once

#include <CLI/App.hpp>

#include "client/fleet.h"

namespace harborline::cli {

// The options of every command that runs many vehicles' clients.
inline void add_client_options(CLI::App& app, client::FleetOptions& fleet) {
  app.add_option("--threads", fleet.threads, "Threads that run the vehicles' clients")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  app.add_option("--radio-loss", fleet.radio.loss, "Lose this share of datagrams each way")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option_function<double>(
         "--radio-round-trip-ms", [&fleet](double ms) { fleet.radio.round_trip = from_seconds(ms / 1000); },
         "Add this much delay, half each way")
      ->check(CLI::Range(0.0, 1000.0));
}

}  // namespace harborline::cli
