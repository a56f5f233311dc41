// What operators and nodes say to each other, over an authenticated link. operator_messages.proto has the
// layout.
#pragma once

#include <map>
#include <variant>

#include "base/bytes.h"
#include "base/format.h"
#include "base/state.h"
#include "judge/seen.h"
#include "model/evidence.h"
#include "model/flag_outcome.h"
#include "model/report.h"
#include "record/rows.h"
#include "region/driving.h"
#include "replica/status.h"

namespace harborline::host {

// Asks for the feed of the regions that the node leads, now or later. Each region begins with all the flags
// that it has stored, so readers drop repeats by id.
struct Subscribe {
  std::vector<RegionId> regions;  // Empty means all.
  bool scenes = true;
  bool objects = true;  // Without them, scenes carry only their vehicles.
  bool reports = false;
  std::vector<MakeId> makes;  // Whose reports. Empty means all.
  // Stored flags and events from this time on are sent again, now and by each new leader.
  WallTime stored_since = WallTime::max();
  bool unbound_reports = false;   // With `reports`. They are of no make.
  bool no_stored_events = false;  // Of what is stored, only the flags. 0.7.0 sends both.
  bool ground = false;            // Of scenes. 0.7.0 sends none.
};

struct AskStatus {};

// For the regions that the node leads.
struct AskFlags {
  std::map<RegionId, std::uint64_t> known;  // The revisions that the asker has already.
};

struct AskEvidence {
  RegionId region{};
  VehicleId vehicle{};
  FlagKey flag;
};

// Any node finds the holder.
struct AskDossier {
  VehicleId vehicle{};
};

// Answered with the dossier once the clearance is committed. judge/decisions.h says when it is refused.
struct ClearFlags {
  VehicleId vehicle{};
  std::uint32_t through_serial = 0;
  std::string reason;
  judge::Seen seen;
};

// Holds one open flag for an operator. Answered with the dossier once that is committed.
struct HoldFlag {
  VehicleId vehicle{};
  std::uint32_t serial = 0;
  std::string reason;
  bool confirm = false;  // The operator also finds that the lie was real.
  judge::Seen seen;
};

// host/signed_vouch.h makes one.
struct Vouch {
  RegionId region{};
  std::string reason;
  Bytes signature;
  bool is_forced = false;  // It does not wait for the panel.
};

// The node hands over its regions and exits, for its supervisor to start it again.
struct RestartNode {};

// For the sole right to restart nodes, which each node gives to one session until that ends or gives it back.
struct ClaimRestarts {
  bool wanted = true;
};

// For a page of a region's record, from its leader. Nearly all ids are vehicles'.
struct AskRecords {
  enum class Part : std::uint8_t {
    kDossiers,
    kArchive,
    kArchiveKeys,
    kAccesses,
    kOriginals,
    kLast = kOriginals
  };

  RegionId region{};
  Part part{};
  std::uint64_t first = 0;
  std::uint64_t last = UINT64_MAX;
};

// For a vehicle that the cluster file has erased. With no region, any node has its dossier stripped, and
// answers with that. A region's leader takes out the rest, and answers Done once it finds nothing.
struct Erase {
  VehicleId vehicle{};
  RegionId region = kNoRegion;
  Bytes dossier;  // That answer, by which a leader knows which flags are closed.
};

// Answered once the node's files have nothing that its replicas no longer have.
struct ScrubFiles {};

// For a page of the rows that differ from the asker's. Only a node whose status has `rows` knows this
// request, and the next.
struct AskRows {
  record::SliceHashes hashes;  // Empty asks for all.
  std::uint32_t first_slice = 0;
};

// The node merges them into its own, and passes them on. Answered once they are on its disk.
struct OfferRows {
  record::Rows rows;
};

// Why an order may not give this reason, if it may not.
std::optional<std::string> fault_in_reason(const std::string& reason);

using RequestBody =
    std::variant<Subscribe, AskStatus, AskFlags, AskEvidence, AskDossier, ClearFlags, HoldFlag, Vouch,
                 RestartNode, AskRecords, Erase, ScrubFiles, ClaimRestarts, AskRows, OfferRows>;

struct OperatorRequest {
  std::uint64_t id = 0;
  RequestBody body;
};

// The value of a Table::kAccess key, whose id is its minute.
struct Access {
  enum class Kind : std::uint8_t { kRecording, kEvidence, kAudit, kBackup };  // These numbers are stored.

  WallTime time;
  std::string by;
  Kind kind{};

  void fields(auto& io) { io(time, by, kind); }
};

// Someone knew of a later state than a region had, so disks have lost records.
struct Rollback {
  RegionId region{};
  bool lacks_commits = false;     // By the word of 0.7.0. None of its vehicles has weight under format 5.
  std::optional<WallTime> seen;   // Lately. The vehicles concerned have been put on probation.
  std::vector<VehicleId> behind;  // Those held there that 0.7.0 has left with no weight.
};

struct RowsSummary {
  std::uint64_t digest = 0;
  std::uint64_t count = 0;
  bool is_stored = false;  // The disk has them all.
};

struct RowsReply {
  record::Rows rows;
  std::optional<std::uint32_t> next;  // The slice to ask again from.
  record::SliceHashes hashes;         // The node's.
  std::vector<VehicleId> unstored{};  // Whose rows, in this page or not, have yet to reach its disk.
};

struct StatusReply {
  std::uint64_t cluster_version = 0;
  std::vector<replica::ReplicaStatus> replicas;
  std::vector<RegionId> serving;  // Led, with trust.
  Duration clock_offset{};        // The vehicles' time of day, less the node's.
  std::string software;
  std::string disk_failure;  // Empty while the disk works.
  Duration uptime{};
  std::map<NodeId, Duration> heard_ago;  // Since each peer's last message.
  std::uint64_t recent_reports = 0;      // Of about the last minute.
  std::uint64_t recent_null_trust = 0;   // Those of them that had no weight.
  std::vector<Rollback> rollbacks;
  std::vector<Instant> starts;  // Of each lane, by its own clock. They tell this run of the node from others.
  Formats formats;              // Those that its program speaks.
  region::DrivingByMake recent_driving;  // Of about the last hour.
  std::optional<RowsSummary> rows{};     // 0.7.0 keeps none.
};

struct RegionFlags {
  RegionId region{};
  std::vector<FlagRecord> flags;
  std::vector<FlagEvent> events;
  std::vector<Bytes> vouches;                   // The values of Table::kVouch.
  bool lacks_quorum = false;                    // Its leader has lost its majority, so another may know more.
  FlagOutcomes outcomes;                        // Of the events that are no longer kept.
  std::uint64_t revision = 0;                   // Of the flags, events and outcomes.
  bool unchanged = false;                       // The asker has that revision, so those three are left out.
  std::map<VehicleId, std::uint32_t> in_force;  // The open flags of each dossier that it has, if any.
};

struct FlagsReply {
  std::vector<RegionFlags> regions;
};

struct DossierReply {
  RegionId holder{};
  Bytes dossier;  // An encoded judge::Dossier. Empty if the vehicle has never reported.
};

// A vehicle's report as it reached its region.
struct ArrivedReport {
  RegionId lane{};           // The address of the node's lane that took it.
  std::uint64_t number = 0;  // Of the subscription's reports since that lane started, so that a loss shows.
  WallTime arrived;
  Identity sender;
  Report report;
};

// How far a lane's numbers have come. A subscriber to reports gets one at the start, and before each status.
struct FeedProgress {
  RegionId lane{};
  Instant started;  // On the node's clock. It tells one run of the node from another.
  Duration uptime{};
  std::uint64_t reports = 0;
  std::optional<WallTime> time;  // By the clock that dates its reports and scenes. 0.6.0 doesn't say.
};

// It has all the entries of each id that it reaches, and those may include a pending commit's.
struct RecordPage {
  Epoch epoch{};
  Instant read_at;       // On the node's clock.
  Instant committed_at;  // The pages that this epoch read before then were current, and are committed.
  std::vector<std::pair<Key, Bytes>> entries;
  std::optional<std::uint64_t> next;  // The id to go on from. It is the same again while the disk is read.
};

struct Done {
  std::string what;
};

struct Failed {
  std::string cause;
};

// Every lane of a node answers AskStatus and AskFlags, so those are whole after `lanes` replies. The feed is
// a stream of Records, ArrivedReports and FeedMarks under the Subscribe's id. Other requests get one reply
// or, if a message is lost, none.
struct OperatorReply {
  std::uint64_t id = 0;
  std::uint16_t lanes = 1;
  std::variant<Record, StatusReply, FlagsReply, FlagEvidence, DossierReply, ArrivedReport, Done, Failed,
               FeedProgress, RecordPage, RowsReply>
      body;
};

Bytes serialize_request(const OperatorRequest& request);
Bytes serialize_reply(const OperatorReply& reply);
// Nothing for a damaged message, or one of a kind that this version does not know.
std::optional<OperatorRequest> parse_request(ByteView bytes);
std::optional<OperatorReply> parse_reply(ByteView bytes);

}  // namespace harborline::host
