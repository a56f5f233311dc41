#pragma once

#include "console/report_losses.h"
#include "incidents/archive.h"

namespace harborline::console {

// Says what an archive may lack. A region's time is whole only on proof: each of its epochs had a known
// leader, whose count of reports came both before and after, from one run, with none missing. No I/O.
class HoleFinder {
 public:
  struct Findings {
    std::vector<incidents::Hole> holes;
    std::vector<incidents::Hole> withdrawn;  // The proof has come since.
  };

  void on_progress(NodeId node, const host::FeedProgress& progress);
  void on_report(NodeId node, const host::ArrivedReport& report);
  void on_scene(RegionId region, const SceneRecord& record);

  // A node answers a survey after all that it sent before it was asked.
  void begin_survey(WallTime now);
  // Its answers may have corrected the clock.
  void redate_survey(WallTime began) { asked_ = began; }
  // Returns whether every region was heard.
  bool end_survey(const std::map<NodeId, host::StatusReply>& answers, std::size_t region_count, WallTime now);

  Findings take() { return std::exchange(findings_, {}); }

 private:
  struct Feed {
    ReportLosses losses;
    std::set<RegionId> counted_lanes;  // In this survey.
    // The rest are as of its last count.
    std::uint64_t whole_since = 0;  // The number of a survey.
    std::set<Instant> run;
    std::uint64_t lost = 0;
    std::set<RegionId> leads;
  };

  struct Hearing {
    NodeId leader{};
    Epoch epoch{};
    WallTime asked;
    std::uint64_t survey = 0;
  };

  // A change of leader that lacks nothing, once the old one has given its last count.
  struct Handover {
    incidents::Hole hole;
    Hearing from;
  };

  struct LastScene {
    std::uint64_t epoch = 0;
    std::uint32_t serial = 0;
    WallTime time;
  };

  bool take_answer(const host::StatusReply& answer, Feed& feed) const;
  void hear(RegionId region, const Hearing& hearing, WallTime now);
  void settle_handovers();

  std::map<NodeId, Feed> feeds_;
  std::map<RegionId, Hearing> hearings_;
  std::vector<Handover> handovers_;
  std::map<SegmentId, LastScene> last_scenes_;
  std::uint64_t survey_ = 0;
  WallTime asked_;
  std::optional<WallTime> asked_before_;
  Findings findings_;
};

}  // namespace harborline::console
