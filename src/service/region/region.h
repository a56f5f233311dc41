#pragma once

#include "region/admission.h"
#include "region/archive.h"
#include "region/framer.h"
#include "region/holdings.h"
#include "region/neighbours.h"
#include "region/rhythm.h"
#include "region/stamp_book.h"

namespace harborline::region {

struct Setup {
  const City& city;
  const trust::SensorModel& model;
  RegionId id{};
  Epoch epoch{};
  Duration round_phase{};       // Spreads different nodes' commits over the round.
  bool durable = true;          // False where nothing can crash or be lost: no saved rounds, and no pulses.
  trust::ObserverMaker make_observer;  // For calibration, which blames nobody.
  bool stands_in = false;  // For a leader that is gone: it never commits, and hears from no other region.
};

// The report's frame will come through the outlet. The vehicle should send its next report to `next`.
struct Accepted {
  RegionId next{};
};

// The report is for another region.
struct Elsewhere {
  RegionId region{};
};

using Reception = std::variant<Accepted, Elsewhere, Refusal>;

// One region under one leader: fusion, trust, custody and frames, with no I/O and no clock. Nothing that it
// learns reaches a scene, a stamp, another region or an operator until its driver says that it is committed.
class Region {
 public:
  // Takes over from the `committed` state, whose write was sent at `commit_sent`. Throws Error if it can't be
  // read.
  Region(const Setup& setup, const State& committed, Instant commit_sent, Outlet& outlet, Counters& counters,
         Now now);

  // A well-formed report from an authenticated vehicle. With no waiter, no frame is cut for it.
  Reception accept(const Identity& sender, const Report& report, std::optional<Waiter> waiter, Now now);
  // A report for this region that was refused before it got here.
  void count_refusal(Refusal cause);
  // Another node may be answering vehicles that this leader doesn't hear.
  void note_rival(Instant now);
  void receive(RegionId from, Message message, Now now);

  // Does what is due, and returns when more will be, commits aside.
  Instant work(Now now);
  // Ends the load record's second now. Otherwise work does so.
  void publish_load(Now now);

  Instant commit_due() const;
  // At most one commit is pending.
  Changes prepare_commit(Now now);
  void committed(Now now);

  // Whether a majority has confirmed this leader recently enough for it to give weight.
  bool trusted(Instant now) const;
  void use_block(std::uint32_t block) { framer_.use_block(block); }
  bool needs_new_block() const { return framer_.nearly_exhausted(); }
  const Archive& archive() const { return archive_; }
  const Holdings& holdings() const { return holdings_; }
  const fusion::Load& load() const { return load_; }

 private:
  // An inquiry that the next commit will answer.
  struct OpenInquiry {
    VehicleId vehicle{};
    Finding finding;
  };

  // region_reports.cpp
  std::optional<Refusal> fuse(const Identity& sender, const Report& report, Vec2 position, Held* held,
                              Now now);
  std::optional<Stamp> judge(const fusion::Arrival& arrival, const Stamp& weight, Held& held, Instant now);
  void fuse_views(RegionId from, const ViewBatch& batch, Now now);
  void fuse_view(RegionId from, const ViewHeader& header, ByteView view, Instant weight_until, Now now);
  void show_refused(ByteView view, WallTime measured, Refusal refusal, Now now);
  Instant place_in_time(WallTime measured, Now now);

  // region_errands.cpp
  void run_errand(Errand errand, std::optional<RegionId> likely_holder, Now now);
  void take_stray(const StrayReport& stray, Held& held, Now now);
  bool is_also_here(const StrayReport& stray, Vec2 position, bool judged, Held& held, Instant now);
  void open_inquiry(VehicleId vehicle, Inquiry inquiry, Held* held, Now now);
  Held* take_in(custody::Received received, Instant now);
  void send_letters(Now now);

  // region.cpp
  void restore(const State& committed, Now now);
  void note_own_stamps(Instant now);
  // There may be reports for this region that neither it nor its neighbours have had.
  void note_unheard_reports(Instant now);
  void note_lost_input(Instant now) { incomplete_until_ = now + kIncompleteFor; }
  void save_round(Changes& changes, Now now);
  void end_round(Now now);

  Setup setup_;
  Outlet& outlet_;
  Counters& counters_;
  fusion::Engine engine_;
  custody::Custody custody_;
  Holdings holdings_;
  StampBook stamps_;
  Archive archive_;
  Admission admission_;
  Neighbours neighbours_;
  Framer framer_;

  Instant commit_sent_;    // Of the latest commit that a majority has synced.
  Instant proposal_sent_;  // Of the latest commit begun.
  bool commit_early_ = false;
  bool format_saved_ = false;
  bool round_proposed_ = false;  // The pending commit holds the stamps and tracks.
  std::vector<OpenInquiry> open_inquiries_;
  std::vector<Finding> proposed_findings_;

  Instant last_input_;
  Instant newest_measured_;
  Instant incomplete_until_;  // Input was lost, and what it saw may be missing until then.
  bool has_shed_ = false;     // A report has been dropped for overload since the last work().
  Instant next_round_;
  Instant next_load_record_;
  fusion::Load load_;
  LoadRecord second_;
};

}  // namespace harborline::region
