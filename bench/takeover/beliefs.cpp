// How many firm beliefs a change of leader loses in a recorded crowd, which must lie in one region. A leader
// lasts 600 ms, and its successor begins with a backlog of reports, some of which it only shows.
//
//   takeover_beliefs CITY REPORTS [SEED]
#include <map>
#include <random>

#include "city/city_file.h"
#include "fusion/engine.h"
#include "records/report_reader.h"

namespace harborline::fusion {
namespace {

constexpr Duration kReign = 600ms;
constexpr Duration kOutage = 160ms;
constexpr Duration kWatched = 300ms;

class Succession {
 public:
  Succession(const City& city, unsigned seed) : city_(city), random_(seed) {}

  void take(const RecordedReport& recorded) {
    if (!start_) start_ = recorded.arrives;
    now_ = instant_of(recorded.arrives);
    if (now_ >= falls_) {
      backlog_.push_back(recorded);
      if (now_ >= falls_ + kOutage) take_over();
      return;
    }
    fuse(recorded);
    if (now_ >= next_round_) end_round();
  }

  std::size_t watched = 0;
  std::map<bool, std::size_t> lost;  // By whether it is a person.

 private:
  Instant instant_of(WallTime time) const { return Instant{1h} + (time - start_.value_or(time)); }

  void fuse(const RecordedReport& recorded) {
    const Identity sender{vehicle_id(recorded.vehicle), group_id(recorded.group, recorded.vehicle)};
    const Arrival arrival{sender, recorded.report, city_.plane().to_plane(recorded.report.position),
                          std::min(instant_of(recorded.report.measured), now_)};
    judge::Dossier& dossier = dossiers_[sender.vehicle];
    if (now_ < hurried_until_ && random_() % 3 == 0) {
      engine_->show(arrival, now_);
    } else {
      engine_->judge(arrival, dossier.stamp(), dossier, now_);
    }
  }

  // A commit takes time, so a round may end and a scene be cut while it is pending.
  void end_round() {
    next_round_ = now_ + 100ms;
    saved_.clear();
    engine_->prepare_commit(now_, &saved_);
    engine_->end_round(now_);
    if (now_ < fell_ + kOutage + kWatched) count_losses();
    engine_->committed();
    if (next_round_ < falls_) return;
    engine_->cut(SegmentId{0}, firm_at_ = now_, false, firm_);
    std::erase_if(firm_, [&](const SceneObject& object) {
      return object.existence < 0.9F || object.witnesses < 10 ||
             !city_.scene_area(SegmentId{0}).contains(object.position + object.velocity * 2);
    });
    watched += firm_.size();
  }

  void count_losses() {
    std::vector<SceneObject> scene;
    engine_->cut(SegmentId{0}, now_, false, scene);
    std::erase_if(firm_, [&](const SceneObject& was) {
      const bool is_person = is_small(family_of(was.kind));
      const Vec2 place = was.position + was.velocity * static_cast<float>(seconds(now_ - firm_at_));
      const bool is_lost = std::ranges::none_of(scene, [&](const SceneObject& object) {
        return object.existence > 0.6F &&
               (object.id == was.id || norm(object.position - place) < (is_person ? 0.7F : 2.5F));
      });
      lost[is_person] += is_lost;
      return is_lost;
    });
  }

  void take_over() {
    engine_ = std::make_unique<Engine>(city_, RegionId{0}, model_);
    engine_->restore(saved_, now_ - firm_at_, now_, random_() % 2 == 0);
    fell_ = std::exchange(falls_, now_ + kReign);
    hurried_until_ = now_ + 100ms;
    next_round_ = now_ + 10ms * (random_() % 10);
    std::ranges::shuffle(backlog_, random_);
    backlog_.resize(random_() % (backlog_.size() / 2 + 1));
    std::ranges::sort(backlog_, {}, &RecordedReport::arrives);
    for (const RecordedReport& recorded : std::exchange(backlog_, {})) fuse(recorded);
  }

  const City& city_;
  std::mt19937 random_;
  judge::SensorModel model_;
  std::unique_ptr<Engine> engine_ = std::make_unique<Engine>(city_, RegionId{0}, model_);
  std::map<VehicleId, judge::Dossier> dossiers_;
  std::optional<WallTime> start_;
  Instant now_, next_round_, fell_, hurried_until_, firm_at_;
  Instant falls_{1h + 2s};
  Bytes saved_;
  std::vector<RecordedReport> backlog_;
  std::vector<SceneObject> firm_;
};

}  // namespace
}  // namespace harborline::fusion

int main(int count, char** arguments) try {
  using namespace harborline;
  if (count < 3) throw std::invalid_argument("usage: takeover_beliefs CITY REPORTS [SEED]\n");
  const City city = read_city(arguments[1]);
  fusion::Succession succession(city, count > 3 ? std::stoi(arguments[3]) : 1);
  records::ReportReader reader(arguments[2]);
  for (RecordedReport recorded; reader.next(recorded);) succession.take(recorded);
  fmt::print("of {} firm beliefs, {} in vehicles and {} in people were lost\n", succession.watched,
             succession.lost[false], succession.lost[true]);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
