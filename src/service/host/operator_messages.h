// What operators and nodes say to each other, over an authenticated link.
#pragma once

#include <variant>

#include "base/bytes.h"
#include "model/evidence.h"
#include "replica/status.h"

namespace harborline::host {

// Asks for the feed of the regions that the node leads, now or later. Each region begins with all the flags
// that it has stored, so readers drop repeats by id.
struct Subscribe {
  std::vector<RegionId> regions;  // Empty means all.
  bool scenes = true;
  bool objects = true;  // Without them, scenes carry only their vehicles.

  void fields(auto& io) { io(regions, scenes, objects); }
};

struct AskStatus {};

// For the regions that the node leads.
struct AskFlags {};

struct AskEvidence {
  RegionId region{};
  VehicleId vehicle{};
  std::uint32_t serial = 0;

  void fields(auto& io) { io(region, vehicle, serial); }
};

// Any node finds the holder.
struct AskDossier {
  VehicleId vehicle{};

  void fields(auto& io) { io(vehicle); }
};

// Answered with the dossier once the clearance is committed. Flags raised after `through_serial` refuse it,
// so a repeat or a late copy can't clear what the operator hasn't seen.
struct ClearFlags {
  VehicleId vehicle{};
  std::uint32_t through_serial = 0;
  std::string reason;

  void fields(auto& io) { io(vehicle, through_serial, reason); }
};

struct Vouch {
  RegionId region{};
  std::string reason;

  void fields(auto& io) { io(region, reason); }
};

struct OperatorRequest {
  std::uint64_t id = 0;
  std::variant<Subscribe, AskStatus, AskFlags, AskEvidence, AskDossier, ClearFlags, Vouch> body;

  void fields(auto& io) { io(id, body); }
};

struct StatusReply {
  std::uint64_t cluster_version = 0;
  std::vector<replica::ReplicaStatus> replicas;
  std::vector<RegionId> serving;  // Led, with trust.
  Duration clock_offset{};        // The vehicles' time of day, less the node's.

  void fields(auto& io) { io(cluster_version, replicas, serving, clock_offset); }
};

struct RegionFlags {
  RegionId region{};
  std::vector<FlagRecord> flags;
  std::vector<FlagEvent> clearances;
  std::vector<Bytes> vouches;  // The values of Table::kVouch.

  void fields(auto& io) { io(region, flags, clearances, vouches); }
};

struct FlagsReply {
  std::vector<RegionFlags> regions;

  void fields(auto& io) { io(regions); }
};

struct DossierReply {
  RegionId holder{};
  Bytes dossier;  // An encoded trust::Dossier. Empty if the vehicle has never reported.

  void fields(auto& io) { io(holder, dossier); }
};

struct Done {
  std::string what;

  void fields(auto& io) { io(what); }
};

struct Failed {
  std::string cause;

  void fields(auto& io) { io(cause); }
};

// Every lane of a node answers AskStatus and AskFlags, so those are whole after `lanes` replies. The feed is
// a stream of Records under the Subscribe's id. Other requests get one reply or, if a message is lost, none.
struct OperatorReply {
  std::uint64_t id = 0;
  std::uint16_t lanes = 1;
  std::variant<Record, StatusReply, FlagsReply, FlagEvidence, DossierReply, Done, Failed> body;

  void fields(auto& io) { io(id, lanes, body); }
};

}  // namespace harborline::host
