#pragma once

#include <map>
#include <string>

#include "region/counters.h"

namespace harborline::host {

struct Counters {
  region::Counters regions;  // Summed over every region that the lane has led.
  std::uint64_t datagrams = 0;
  std::uint64_t relayed = 0;
  std::uint64_t steered = 0;
  std::uint64_t takeovers = 0;
  std::uint64_t malformed_messages = 0;

  // Gauges, refreshed about once a second.
  std::uint32_t regions_led = 0;
  std::uint32_t regions_degraded = 0;
  std::uint32_t regions_unserved = 0;
  std::uint32_t regions_backed_off = 0;
  std::uint32_t regions_rolled_back = 0;
  std::uint32_t replicas_recovering = 0;
  std::uint32_t dossiers_held = 0;
  std::uint32_t second_tier_pairs = 0;
  std::uint32_t clerks = 0;
  float load = 0;  // In cores.
  Duration clock_offset{};
  std::map<std::string, std::uint32_t> regions_needing_zone;  // Of those led here.
};

}  // namespace harborline::host
