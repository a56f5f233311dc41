#pragma once

#include "client/fleet.h"
#include "settings/host_port.h"
#include "stations/speakers.h"

namespace harborline::stations {

// Each of them gets every message.
struct Destinations {
  std::vector<HostPort> udp;
  std::vector<HostPort> brokers;
};

// Sends each report's messages when it is due, and expects nothing back.
class Transmitter {
 public:
  // The speakers must outlive it. Throws Error if a broker does not answer.
  Transmitter(const Speakers& speakers, const Destinations& destinations, std::size_t threads);
  ~Transmitter();

  void submit(RecordedReport recorded, Duration elapsed, Instant due);
  // Waits until all have left. Throws Error if one could not be encoded.
  client::FleetCounters finish();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace harborline::stations
