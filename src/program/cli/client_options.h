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
  const auto add_span = [&app](const std::string& name, Duration& span, const std::string& meaning) {
    app.add_option_function<double>(
           name, [&span](double ms) { span = from_seconds(ms / 1000); }, meaning)
        ->check(CLI::Range(0.0, 1000.0));
  };
  add_span("--radio-round-trip-ms", fleet.radio.round_trip, "Add this much delay, half each way");
  add_span("--radio-burst-ms", fleet.radio.burst, "Lose them in fades that last this long on average");
  add_span("--radio-jitter-ms", fleet.radio.jitter, "Let each datagram take up to this much more or less");
  app.add_option("--crop-m", fleet.crop_m, "Ask for only the objects within this of each vehicle")
      ->check(CLI::Range(0, 10'000));
  app.add_flag("--ground", fleet.wants_ground, "Ask for each scene's clear and unseen ground");
  add_span("--scene-interval-ms", fleet.scene_interval, "Ask for a scene only this often");
}

}  // namespace harborline::cli
