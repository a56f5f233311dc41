#pragma once

#include "model/restart.h"
#include "region/admission.h"
#include "region/archive.h"
#include "region/framer.h"
#include "region/holdings.h"
#include "region/neighbours.h"
#include "region/rhythm.h"
#include "region/shedding.h"
#include "region/stamp_book.h"
#include "region/tenures.h"
#include "region/time_line.h"

namespace harborline::region {

struct Setup {
  const City& city;
  const judge::SensorModel& model;
  RegionId id{};
  Epoch epoch{};
  Duration round_phase{};  // Regions whose rounds end together share their members' syncs.
  Restart restart;
  bool durable = true;  // False where nothing can crash or be lost: no saved rounds, and no listening.
  judge::ObserverMaker make_observer;  // For calibration, which blames nobody.
  std::size_t engines = 1;
};

// The report's frame will come through the outlet. The vehicle should send its next report to `next`.
struct Accepted {
  RegionId next{};
  std::optional<bool> held;  // Whether the vehicle has a flag that waits for an operator, if that is known.
};

// The report is for another region.
struct Elsewhere {
  RegionId region{};
};

using Reception = std::variant<Accepted, Elsewhere, Refusal>;

// One region under one leader: fusion, trust, custody and frames, with no I/O and no clock. Nothing that it
// learns reaches a scene, a stamp, another region or an operator until its driver says that it is committed.
// A commit has all that has changed since the last, and a quorum syncs every one.
class Region {
 public:
  // Takes over from the `committed` state, whose write was sent at `commit_sent`. Throws Error if it can't be
  // read.
  Region(const Setup& setup, const State& committed, Instant commit_sent, Outlet& outlet, Counters& counters,
         Now now);

  // A well-formed report from an authenticated vehicle. With no waiter, no frame is cut for it.
  Reception accept(const Identity& sender, const Report& report, std::optional<Waiter> waiter, Now now,
                   std::optional<std::uint32_t> sequence = {});
  // From now until conclude(), the reports that are accepted only become chores of the panel, which any
  // threads may then do. Nothing else may come between, but for refusals.
  void defer() { defers_ = true; }
  bool defers() const { return defers_; }
  void conclude();
  Panel& panel() { return panel_; }
  // A report for this region that was refused before it got here.
  // If `located`, another of its vehicle's has been given to locate() within kLocatedFor.
  void count_refusal(Refusal cause, bool located = false);
  void locate(const Report& report, Instant now) { shedding_.locate(report, now); }
  // A front has dropped one in overload.
  void note_shed() { shedding_.note_drop(false); }
  // Objects that the segment's scenes may have had were left out of a list.
  void note_cut_list(SegmentId segment, Instant now);
  // Another node may be answering vehicles that this leader doesn't hear.
  void note_rival(Instant now);
  // Just after the takeover, the last leader has yet to answer. The neighbours may know that it has stopped.
  void note_unheard_member(Instant now);
  // A member is out of touch, and some vehicles may reach no other. Nobody answers those.
  void note_cut(Instant now);
  // Sends the last views. If it had no rival, a prompt successor leaves the neighbours no gap.
  void stop_leading(bool had_no_rival, Now now);
  // No frame is cut before this instant, which may be brought forward.
  void delay_frames_until(Instant instant) { frames_delayed_until_ = instant; }
  // A sensor of that range is enrolled.
  void expect_range(float range_m) { neighbours_.listen_as_far_as(range_m); }
  // Returns when the message left.
  Departure receive(RegionId from, ByteView message, Now now);

  // Does what is due, and returns when more will be, commits aside.
  Instant work(Now now);
  // Ends the load record's second now. Otherwise work does so.
  void publish_load(Now now);

  Instant commit_due() const;
  // At most one commit is pending.
  Changes prepare_commit(Now now);
  // Meanwhile, what a successor could commit after it: the dossiers that have changed, with their new flags.
  Changes draft() const;
  void committed(Now now);

  // A majority has answered a question that was sent then, though it may not have synced the pending commit.
  void still_leads(Instant sent, Instant now);
  // Any successor will take it to have led until then, and wait as long to answer.
  void led_until(Instant instant) { led_until_ = instant; }
  // Whether a majority has confirmed this leader recently enough for it to give weight.
  bool trusted(Instant now) const;
  // With no vehicles, dossiers or listeners, a region makes no commits until something comes.
  bool asleep() const { return asleep_; }
  // While it is asleep, a majority confirmed this leader by a write that was sent then.
  void confirm(Instant sent) { confirmed_ = sent; }
  // Whether it is trusted or, if asleep, as sure of its majority as it need be.
  bool has_majority(Instant now) const;
  bool is_down_weighted(VehicleId vehicle) const;
  // When the segment's frame was cut, if that was here and lately.
  std::optional<Instant> cut_at(SegmentId segment, FrameNumber frame) const {
    return framer_.cut_at(segment, frame);
  }
  bool needs_new_epoch() const { return framer_.nearly_exhausted(); }
  const Archive& archive() const { return archive_; }
  // For a change that the next commit must have.
  Archive& amend_archive(Instant now);
  // It is in the second tier, and has yet to lose its weight.
  bool is_suspect(VehicleId vehicle) const;
  // A suspect's signed messages are fetched before any flag, which its gateway might not live to hear of.
  bool wants_originals(VehicleId vehicle, WallTime now) const;
  // True once they are synced.
  bool keep(VehicleId vehicle, std::span<const Original> originals, Now now);
  // These three take in what a copy of the region had when it was given up. Each is false if there is nothing
  // to commit.
  bool merge_back(FlagEvidence evidence, Instant now);
  bool merge_back(FlagEvent event, Instant now);
  bool merge_back(VehicleId vehicle, const judge::Dossier& lost, Now now);
  void set_erased(const std::set<VehicleId>& erased) { archive_.set_erased(erased); }
  // When those were erased that have a key again. What is merged back may be from before that.
  void set_readmitted(std::map<VehicleId, WallTime> erased_at) { readmitted_ = std::move(erased_at); }
  const Holdings& holdings() const { return holdings_; }
  const fusion::Load& load() const { return load_; }
  // A time of day that the last leader knew to have come.
  std::optional<WallTime> inherited_past() const { return inherited_past_; }
  // When this region last saw a sign that it, or one that it deals with, had lost synced state.
  std::optional<WallTime> rollback_seen() const { return rollback_seen_; }
  // The dossiers held here that have no weight, because of an alarm that 0.7.0 raised.
  std::size_t dossiers_behind() const;

 private:
  // A report that has been admitted.
  struct Case {
    enum class Treatment : std::uint8_t { kJudge, kOnlyShow, kShowOvertaken, kFuseUnjudged };

    // It touches only the engine, the dossier and this.
    void put_to(fusion::Engine& engine, const intake::Arrival& arrival);

    Treatment treatment{};
    ReportName name;
    Resident* resident = nullptr;
    Stamp weight;
    std::optional<SegmentId> segment;  // Whose frame answers it. None for a stray.
    Now now;
    fusion::Judgement judgement;
    bool is_first_flag = false;
    bool has_unvoted = false;
  };
  struct Deferred {
    Deferred(Case admitted, const intake::Arrival& lent, std::size_t its_desk);

    Case one;
    Identity sender;
    Report report;
    intake::Arrival arrival;  // Of those two.
    std::size_t desk;
    tracker::View view;
    Bytes packed;  // For the other engines.
  };

  // An inquiry that the next commit will answer.
  struct OpenInquiry {
    VehicleId vehicle{};
    Finding finding;
  };

  // What the pending commit holds, and what waits for it.
  struct Proposal {
    Instant sent;
    bool is_urgent = false;  // It is pending, and has a flag or the like.
    bool has_round = false;  // The stamps and tracks.
    std::vector<Finding> findings;
    record::Rows rows;
    std::optional<WallTime> rollback;
  };

  // region_reports.cpp
  Reception accept_unbound(const Identity& sender, const Report& report, std::optional<Waiter> waiter,
                           Now now);
  bool lacks_dossier(VehicleId vehicle, const Resident* resident) const;
  std::optional<Refusal> fuse(intake::Arrival arrival, Resident* resident, std::optional<SegmentId> segment,
                              bool hurried, Now now);
  void assign(Case one, const intake::Arrival& arrival, std::size_t desk);
  void conclude(Case& one, const intake::Arrival& arrival);
  std::optional<Stamp> record_judgement(Case& one, VehicleId vehicle);
  void note_member(const intake::Arrival& arrival, Resident* resident, SegmentId segment, float reach_m,
                   Instant now);
  void expect(VehicleId vehicle);
  void fuse_views(RegionId from, const pb::ViewBatch& batch, const Departure& departure, Now now);
  void fuse_view(RegionId from, const pb::View& view, Instant measured, Instant weight_until, Now now);
  std::optional<Stamp> standing_stamp(VehicleId vehicle, Instant now);
  std::optional<Stamp> own_stamp(VehicleId vehicle, Instant now);
  void take_over_votes(Instant now);
  void renew_vote(RegionId from, const pb::Renewal& renewal, Instant weight_until, Now now);
  std::optional<Stamp> take_stamp(RegionId from, VehicleId vehicle, const Stamp& stamp, Now now);
  void follow_time_line(WallTime date, Instant measured, bool age_is_guessed, Now now);
  void retime(Duration later);
  void note_rumours(Instant measured, Instant now);
  void note_input(Instant measured, Instant now);

  // region_custody.cpp
  void send_stray(const intake::Arrival& arrival, std::optional<RegionId> likely_holder, Now now);
  void pass_to_holder(pb::Envelope& envelope, std::optional<RegionId> likely_holder, Now now);
  static void add_travel(pb::Envelope& envelope, Duration leg);
  void retry_unfetched(Now now);
  void take_stray(const pb::StrayReport& stray, VehicleId vehicle, Resident& resident, Now now);
  bool is_also_here(const intake::Arrival& stray, bool judged, Resident& resident, Instant now);
  void open_inquiry(VehicleId vehicle, const pb::Inquiry& inquiry, Resident* resident, Instant now);
  std::string carry_out(const pb::Inquiry& inquiry, Resident& resident);
  void take_letter(RegionId from, const custody::pb::Letter& letter, Now now);
  Resident* take_in(const custody::Received& received, bool synced, Now now);
  void send_letters(Now now);

  // region_rows.cpp
  void follow_doubt(const State& committed, Now now);
  void follow_rows(Now now);
  void take_row(VehicleId vehicle, Resident& resident, Now now);
  void put_on_probation(VehicleId vehicle, Resident& resident, Now now);
  void fall_behind(VehicleId vehicle, Resident& resident, std::uint64_t later_version, Now now);
  void take_fall(const pb::ForHolder& message, Resident& resident, Now now);
  void note_fall_taken(const pb::ForHolder& message);
  void void_stamp(VehicleId vehicle, Resident& resident, Now now);
  bool is_closed(const FlagRecord& flag) const;
  std::set<VehicleId> erased_since(WallTime time) const;

  // region_format_5.cpp
  bool answer_cross_check(RegionId from, const pb::Envelope& envelope, Now now);

  // region.cpp
  void restore(const State& committed, Now now);
  Duration restore_round(const State& committed, Now now);
  void restore_tracks(const pb::SavedTracks& saved, Now now);
  void check_restored_age(WallTime date, Instant now);
  void check_clock_that_restored(WallTime date, Instant now);
  bool is_idle(Instant now) const { return now - std::max(last_input_, last_unbound_) >= kIdleAfter; }
  void expect_members(Now now);
  void expect_member(VehicleId vehicle, const Resident& resident, Now now,
                     witnesses::LostWord lost_word = {});
  Attestation attest(Instant now);
  bool may_sleep(Instant now) const;
  void wake(Instant now);
  void end_round(Now now);
  void save_record(Changes& changes, Now now);
  void save_round(Changes& changes, Now now);
  void use_record(Now now);

  Setup setup_;
  Outlet& outlet_;
  Counters& counters_;
  Panel panel_;
  fusion::Engine& engine_ = panel_.chief();  // What changes tracks or votes must reach the whole panel.
  witnesses::Witnesses& witnesses_ = engine_.witnesses();
  custody::Custody custody_;
  Holdings holdings_;
  StampBook stamps_;
  Tenures tenures_;
  Archive archive_;
  std::uint64_t rows_revision_ = 0;  // The held dossiers have taken the rows of that revision.
  std::set<std::pair<VehicleId, std::string>> falls_taken_;
  std::map<VehicleId, WallTime> readmitted_;
  Admission admission_;
  Post post_;
  Neighbours neighbours_;
  Framer framer_;
  Shedding shedding_;
  std::deque<Deferred> deferred_;
  bool defers_ = false;

  Changes upgrade_;  // Of the state that this leader found. Its first commit makes them.
  bool lacks_commits_ =
      false;             // By 0.7.0's word, so none of the dossiers that this leader found can be believed.
  Instant commit_sent_;  // Of the latest commit that a majority holds.
  Instant led_at_;       // No successor had been elected by then.
  Instant lease_from_;   // Nor was any flag waiting for its commit.
  Instant led_until_{-1h};
  Instant nothing_urgent_at_{-1h};
  Proposal proposal_;  // The latest commit begun.
  bool asleep_ = false;
  Instant confirmed_{-1h};
  Instant waking_until_;  // Or until a commit.
  Instant frames_delayed_until_ = Instant::min();
  Instant neighbours_due_ = Instant::min();  // To answer, since this region began to listen.
  bool commit_early_ = false;
  bool sync_now_ = false;
  std::vector<OpenInquiry> open_inquiries_;
  std::vector<std::pair<pb::Envelope, Instant>> unfetched_;  // For dossiers not at hand, since then.
  bool rollback_noted_ = false;
  std::optional<WallTime> rollback_seen_;

  std::optional<Now> restored_by_;  // The clock that aged the inherited tracks, if nothing had confirmed it.
  std::optional<WallTime> inherited_past_;
  Bytes undated_tracks_;  // As saved, if that clock says they are too old. The first report's date decides.
  Instant last_input_;
  Instant last_unbound_{-1h};   // Such senders keep frames coming, and give nothing to save.
  Instant rumours_until_;       // Its own, or an earlier leader's.
  bool saved_rumours_ = false;  // That there are some.
  TimeLine time_line_;
  Instant newest_measured_;
  Instant attested_{-1h};  // It had no rival for the reports that it accepted before this.
  Instant next_round_;
  Instant next_load_record_;
  fusion::Load load_;
  LoadRecord second_;
};

}  // namespace harborline::region
