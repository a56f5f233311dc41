// What runs did, to show that they reached the cases that they are meant to try.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "base/ids.h"
#include "base/time.h"

namespace harborline::faults {

enum class Fault : std::uint8_t {
  // These restart a machine.
  kKill,
  kPowerLoss,
  kCrashMidStep,
  kRetirement,
  kCityPowerCut,
  kOldDisk,
  kBlankDisk,
  kDiskFailure,
  // These don't.
  kSlowDisk,
  kPause,
  kPartition,
  kOneWayPartition,
  kBrokenLink,
  kBadWeather,
  kSlowUplink,
  kClockJump,
  kDrain,
  kVehicleClockJump,
  kVehiclePause,
  kVehicleSilence,
  kInquiry,
  // These strike only in a strained run.
  kOverload,
  kNewMap,
  // This is no part of a storm.
  kVouch,
};
inline constexpr std::array<std::string_view, raw(Fault::kVouch) + 1> kFaultNames{
    "kill",          "power loss",      "crash in mid-step",
    "retirement",    "city power cut",  "old disk",
    "blank disk",    "disk failure",    "slow disk",
    "pause",         "partition",       "one-way partition",
    "broken link",   "bad weather",     "slow uplink",
    "clock jump",    "drain",           "vehicle clock jump",
    "vehicle pause", "vehicle silence", "operator's inquiry",
    "overload",      "new map",         "vouch"};

enum class Event : std::uint8_t {
  kCommit,
  kCodedWrite,
  kTakeover,
  kRestartByMajority,
  kRestartWithLoss,
  kNewMembers,
  kHandoff,
  kParking,
  kFlag,
  kLateCatch,
  kClearance,
  kBeliefInherited,
  kFreshScene,
  kStaleScene,
  kDegradedScene,
  kWholeScene,
  kTruncatedScene,
  kTracerOwed,
};
inline constexpr std::array<std::string_view, raw(Event::kTracerOwed) + 1> kEventNames{
    "commits",
    "coded rounds stored",
    "takeovers",
    "restarts by a bare majority",
    "of those, lacking a commit that an old disk had lost",
    "changes of members",
    "handoffs",
    "parkings",
    "flags",
    "late catches among slow or thinned senders",
    "clearances",
    "beliefs inherited",
    "fresh scenes",
    "stale scenes",
    "degraded scenes",
    "whole scenes on the feed",
    "truncated scenes on the feed",
    "tracers found in a scene"};

struct Tally {
  void count(Fault fault) { ++faults.at(raw(fault)); }
  void count(Event event) { ++events.at(raw(event)); }

  void add(const Tally& other) {
    simulated += other.simulated;
    slowest_recovery = std::max(slowest_recovery, other.slowest_recovery);
    slowest_hunted_catch = std::max(slowest_hunted_catch, other.slowest_hunted_catch);
    fingerprint += other.fingerprint;
    std::ranges::transform(faults, other.faults, faults.begin(), std::plus{});
    std::ranges::transform(events, other.events, events.begin(), std::plus{});
  }

  Duration simulated{};
  Duration slowest_recovery{};
  Duration slowest_hunted_catch{};
  std::uint64_t fingerprint = 0;
  std::array<std::uint64_t, kFaultNames.size()> faults{};
  std::array<std::uint64_t, kEventNames.size()> events{};
};

}  // namespace harborline::faults
