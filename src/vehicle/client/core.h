#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>

#include "client/contact_list.h"
#include "client/copy_budget.h"
#include "client/frame_memory.h"
#include "client/freshness.h"
#include "client/radio_gauge.h"
#include "client/round_trip.h"
#include "client/scene_pool.h"
#include "client/sealer.h"
#include "model/records.h"
#include "wire/dismissal.h"
#include "wire/postponed.h"
#include "wire/scene_codec.h"

namespace harborline::client {

// A scene for the application. Its frame number is above all that came before it for its segment.
struct Delivered {
  std::shared_ptr<const wire::DecodedFrame> held;
  Freshness freshness;
};

// A Core's way to the world. No call may re-enter the Core.
class Driver {
 public:
  virtual ~Driver() = default;

  virtual void send(const Endpoint& to, ByteView datagram) = 0;
  virtual std::uint64_t random() = 0;
  virtual void deliver(const Delivered& /*scene*/) {}
  // Once for each report submitted, in their order.
  virtual void settle(const DeliveryRecord& /*record*/) {}
  virtual void refused(Refusal /*cause*/) {}
  virtual void resent() {}
  virtual void told_held(bool /*held*/) {}
  // By the region that it is now steered to.
  virtual void asked_for_originals() {}
};

struct CoreOptions {
  bool wants_held = false;
  bool wants_uncertainty = false;
  bool wants_borne_out = false;
  bool declines_objects = false;  // Its scenes are then empty, and good only for their frames and times.
  FrameMemory* memory = nullptr;
  // An earlier run may have delivered frames of which nothing is known. Each segment then starts with a scene
  // that is not degraded.
  bool earlier_frames_unknown = false;
  // The revoked keys that it knows of. With these, even none, it asks the nodes for the rest.
  std::optional<std::vector<wire::PublicKey>> revoked_keys;
  // A run that ended before this may have left no trace. That has the same effect as unknown frames, but only
  // while a node that was deposed by then could still answer.
  std::optional<Instant> traced_since;
  std::uint16_t crop_m = 0;   // If not zero, scenes have only the objects within this of the vehicle.
  Duration scene_interval{};  // If not zero, scenes come only this often. Every report is still answered.
  ScenePool* scenes = nullptr;
  // It codes no report as a delta, which saves a gateway a sixth of its time. That suits thinned lists, which
  // seldom repeat the last one's objects, and would triple the bytes of others. See
  // journal/the-gateways-speed.md.
  bool sends_whole = false;
  std::vector<Original>
      originals;  // Each of its requests then carries these, in place of a report that counts.
  std::vector<wire::Contact> last_known;  // Nodes that have served since the credentials were made.
};

// Of the Core that a node's datagram is for.
std::optional<wire::RunId> run_of(ByteView datagram);

// All that a vehicle's client decides, with no I/O and no clock.
class Core {
 public:
  // A report that has had no scene for this long is settled as unanswered.
  static constexpr Duration kGiveUpAfter = 1s;
  // By this long after a frame, the leases of all nodes that make lower ones have run out. It must exceed a
  // lease, and longer withholds more degraded scenes after a boot.
  static constexpr Duration kDeposedAnswerFor = 12s;

  Core(const wire::Credentials& credentials, Driver& driver, CoreOptions options = {});

  // Optional: introduces the vehicle ahead of its first report, to the nodes of its region if it knows them.
  void prepare(std::optional<wire::Steering> steering, Instant now);
  // Freshness and latency count from `due`. A report with a fault is not sent, and the fault is returned.
  std::optional<std::string_view> submit_as(ObjectClass own, const Report& report, Instant due, Now clocks);
  std::optional<std::string_view> submit(const Report& report, Instant due, Now clocks) {
    return submit_as(report.kind, report, due, clocks);
  }
  void skip_number() { ++next_sequence_; }  // Stands for reports that were lost.
  void on_datagram(ByteView datagram, Instant now);
  // Call it by next_deadline, which is Instant::max() when every report is settled and sent.
  void tick(Instant now);
  Instant next_deadline() const;
  // Call it as the run ends, so that the next is given none of this one's frames again.
  void keep_last_frames();

  void set_wants_held(bool wants) { options_.wants_held = wants; }
  void set_clock_is_seconded(bool is_seconded) { clock_is_seconded_ = is_seconded; }     // For a gateway.
  void set_signers(const std::optional<wire::Signers>& signers) { signers_ = signers; }  // Likewise.
  void set_wants_ground(bool wants) { wants_ground_ = wants; }
  void set_crop(std::uint16_t radius_m) { options_.crop_m = radius_m; }
  void set_scene_interval(Duration interval) { options_.scene_interval = interval; }

  const wire::Steering& steering() const { return contacts_.steering(); }
  const std::set<wire::PublicKey>& revoked_keys() const { return sealer_.revoked(); }
  // Every answer has it in the clear, so that many cores can share a socket.
  wire::RunId run() const { return sealer_.run(); }

 private:
  struct Attempt {
    NodeId node{};
    RegionId region{};
    Instant sent;
    Bytes request;
  };

  // A frame to acknowledge.
  struct Echo {
    std::shared_ptr<const wire::DecodedFrame> held;
    Instant asked;
    Instant arrived;
  };

  enum class Wish : std::uint8_t {
    kScene,
    kNoSceneYet,  // The application wants them less often.
    kNoRoom,      // The radio has no room for one, so the report counts as unanswered.
  };

  struct Pending {
    std::uint32_t sequence = 0;
    Instant due;
    Bytes report;
    Bytes with_ground;  // The same, for its first try, if it has any and the nodes read it.
    bool sector_is_partial = false;
    bool is_cut_short = false;
    Wish wish = Wish::kScene;
    Echo base;
    absl::InlinedVector<Attempt, 1> attempts;
    Instant resend_at = Instant::max();
    DeliveryRecord record;  // The best so far.

    Instant expiry() const { return due + (record.latency ? kDeadline : kGiveUpAfter); }
  };

  // What is known of one segment's frames.
  struct Order {
    std::optional<FrameNumber> last;
    // An earlier run may have had a later one. Only a leader that has its majority is sure to be past that.
    bool uncertain = false;
    bool is_of_this_run = false;
  };

  bool is_too_soon(Instant due, Instant last) const;
  Wish wish_at(Instant due);
  void send_new(Pending& pending, Instant now);
  bool seed_is_due(Instant now);
  void ask_seed(Pending& pending, Instant now);
  Duration random_within(Duration span);
  // Nothing, if it is a copy that the budget can't pay for.
  void send(Pending& pending, const wire::Contact& to, Instant now);
  wire::Request head_of(const Pending& pending, Instant now) const;
  void resend(Pending& pending, Instant now);
  void transmit(const wire::Contact& to, ByteView message);
  void introduce(std::size_t first_contact, Instant now);
  bool follow(std::optional<wire::Steering>& steering, Instant now);
  void on_notice(const wire::Notice& notice);
  void ask_for_dismissals(const wire::Contact& node);
  void ask_seeds_for_dismissals(Instant now);
  void note_dismissals_tally(const Sealer::Opened& opened, Instant now);
  void on_dismissals(const wire::Dismissals& dismissals);
  void note_answer(Pending& pending, const Sealer::Opened& opened, Instant now);
  void on_refusal(Pending& pending, Sealer::Opened& opened, Refusal cause, Instant now);
  void on_scene(Pending& pending, Sealer::Opened& opened, Instant now);
  bool may_precede_untraced_run(const Pending& pending, const wire::Answer& answer) const;
  Order& order_of(const std::string& segment);
  void deliver(const Delivered& scene, Order& order);
  void served_by(NodeId node);
  void settle_oldest(std::size_t count);

  Driver& driver_;
  CoreOptions options_;
  Sealer sealer_;
  ContactList contacts_;
  RoundTrip round_trip_;
  RadioGauge radio_;
  wire::Postponed spares_;
  CopyBudget budget_;
  std::optional<NodeId> answered_by_;  // Since the last report.
  std::optional<wire::Signers> signers_;
  bool clock_is_seconded_ = false;
  bool wants_ground_ = false;
  bool nodes_read_ground_ = false;  // The last scene said so, and nothing has been resent since.
  std::uint32_t next_sequence_;
  std::vector<Pending> pending_;  // Oldest first.
  Echo base_;                     // The last scene.
  Echo latest_;                   // That, or a later frame's head.
  Instant scene_asked_ = Instant::min();
  Instant good_scene_asked_ = Instant::min();  // For the last that asking again would not have bettered.
  std::optional<wire::CityId> city_;           // Asked for only by a client with a memory.
  // By name, which outlasts a change of map. It has no more entries than the city has segments.
  absl::flat_hash_map<std::string, Order> orders_;
  Now clocks_;  // At the last report, for the time of day at a resend.
  Instant introduce_at_ = Instant::max();
  Instant ask_seeds_for_dismissals_at_ = Instant::min();
  Instant heed_tallies_from_ = Instant::min();
  Instant ask_seed_at_ = Instant::max();
  Duration seed_gap_{};
  Instant seeds_ignored_until_ = Instant::min();  // Shortly after the last scene, degraded or not.
  Instant restrained_until_ = Instant::min();
};

}  // namespace harborline::client
