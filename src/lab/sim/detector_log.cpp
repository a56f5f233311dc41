#include "sim/detector_log.h"

#include <map>

#include "base/error.h"
#include "sim/body.h"

namespace harborline::sim {
namespace {

constexpr float kVehicleGateM = 2;  // A detection this near a label is of that object.
constexpr float kPersonGateM = 1;
constexpr float kGhostGateM = 2;        // From where a ghost was heading, as the camera moves.
constexpr int kLongestGhostPause = 20;  // Frames. After that, one at the same place is another ghost.
constexpr std::size_t kFewestLooks = 50;
// The least visible share at each of KITTI's levels of occlusion. Below the last, nothing is detected.
constexpr std::array kVisibleAtLevel{kClearlyVisible, 0.5F, 0.15F};
constexpr float kScoreScale = 3;  // A score is a logit, and real ones reach 15.

constexpr std::size_t kCyclists = 1;
constexpr std::size_t kPedestrians = 2;

std::size_t group_of(ObjectClass kind) {
  if (kind == ObjectClass::kPedestrian) return kPedestrians;
  return kind == ObjectClass::kCyclist || kind == ObjectClass::kMotorcycle ? kCyclists : 0;
}

struct Frame {
  std::vector<const KittiBox*> labels;
  std::vector<const KittiBox*> detections;
};

float gate_m(const KittiBox& label) {
  return label.kind && group_of(*label.kind) != 0 ? kPersonGateM : kVehicleGateM;
}

// For each label its detection, if any. Pairs of one class go first, and then the nearest.
std::vector<const KittiBox*> match(const Frame& frame) {
  std::vector<std::tuple<bool, float, std::size_t, const KittiBox*>> pairs;
  for (std::size_t index = 0; index < frame.labels.size(); ++index) {
    const KittiBox& label = *frame.labels[index];
    for (const KittiBox* detection : frame.detections) {
      const float apart_m = norm(detection->position - label.position);
      if (apart_m <= gate_m(label))
        pairs.emplace_back(detection->kind != label.kind, apart_m, index, detection);
    }
  }
  std::ranges::sort(pairs);
  std::vector<const KittiBox*> matched(frame.labels.size());
  for (const auto& [differs, apart_m, index, detection] : pairs)
    if (!matched[index] && std::ranges::count(matched, detection) == 0) matched[index] = detection;
  return matched;
}

// A detection on a label, or in a part of the image that nobody labelled, may be of something real.
bool is_ghost(const KittiBox& detection, const Frame& frame) {
  const Vec2 centre = (detection.image_low + detection.image_high) * 0.5F;
  const auto explains = [&](const KittiBox* label) {
    if (label->dont_care) {
      return centre.x >= label->image_low.x && centre.x <= label->image_high.x &&
             centre.y >= label->image_low.y && centre.y <= label->image_high.y;
    }
    return norm(detection.position - label->position) <= std::max(gate_m(*label), label->size.length / 2);
  };
  const float bearing_deg = std::remainder(heading_of(detection.position), 360.0F);
  return std::abs(bearing_deg) <= DetectorLog::kLabelledFovDeg / 2 &&
         std::ranges::none_of(frame.labels, explains);
}

LoggedLook look_at(const KittiBox& truth, const KittiBox& detection) {
  const Vec2 along = direction_of(heading_of(truth.position));
  const Vec2 error = detection.position - truth.position;
  const auto ratio = [](float seen, float real) { return real > 0 && seen > 0 ? seen / real : 1; };
  return {.detected = true,
          .confused = detection.kind != truth.kind,
          .shown = detection.kind.value_or(ObjectClass::kUnknown),
          .error = {dot(error, right_of(along)), dot(error, along)},
          .heading_error_deg = detection.heading_deg - truth.heading_deg,
          .scale = {ratio(detection.size.length, truth.size.length),
                    ratio(detection.size.width, truth.size.width),
                    ratio(detection.size.height, truth.size.height)},
          .confidence = 1 / (1 + std::exp(-detection.score / kScoreScale))};
}

// Chains a sequence's false detections into ghosts.
class GhostChains {
 public:
  explicit GhostChains(std::vector<LoggedGhost>& ghosts) : ghosts_(ghosts) {}

  void add(const KittiBox& detection) {
    std::erase_if(open_,
                  [&](const Chain& chain) { return detection.frame - chain.frame > kLongestGhostPause; });
    const auto apart_m = [&](const Chain& chain) {
      const bool fits = chain.frame < detection.frame && detection.kind == ghosts_[chain.ghost].kind;
      return fits ? norm(chain.expected_at(detection.frame) - detection.position) : INFINITY;
    };
    const auto chain = std::ranges::min_element(open_, {}, apart_m);
    if (chain == open_.end() || apart_m(*chain) > kGhostGateM) return begin(detection);

    LoggedGhost& ghost = ghosts_[chain->ghost];
    const auto frames = static_cast<std::size_t>(detection.frame - chain->frame);
    KittiBox expected = detection;
    expected.size = ghost.size;
    // Without the camera's motion, only the departure from a steady path tells how a ghost wanders.
    if (chain->step) expected.position += (chain->expected_at(detection.frame) - detection.position) * 0.5F;
    ghost.looks.resize(ghost.looks.size() + frames - 1);
    ghost.looks.push_back(look_at(expected, detection));
    *chain = {chain->ghost, detection.frame, detection.position,
              (detection.position - chain->position) * (1 / static_cast<float>(frames))};
  }

 private:
  struct Chain {
    std::size_t ghost = 0;
    int frame = 0;
    Vec2 position;
    std::optional<Vec2> step;

    Vec2 expected_at(int later) const {
      return position + step.value_or(Vec2{}) * static_cast<float>(later - frame);
    }
  };

  void begin(const KittiBox& detection) {
    open_.push_back({ghosts_.size(), detection.frame, detection.position});
    ghosts_.push_back({detection.kind.value_or(ObjectClass::kUnknown),
                       detection.position,
                       detection.heading_deg,
                       detection.size,
                       {look_at(detection, detection)}});
  }

  std::vector<LoggedGhost>& ghosts_;
  std::vector<Chain> open_;
};

std::vector<std::filesystem::path> sequence_files(const DetectorLogSpec& spec) {
  std::vector<std::filesystem::path> names;
  names.reserve(spec.sequences.size());
  for (const int sequence : spec.sequences) names.emplace_back(fmt::format("{:04}.txt", sequence));
  if (!names.empty()) return names;
  if (!std::filesystem::is_directory(spec.labels)) throw Error("{}: no such folder", spec.labels.string());
  for (const auto& file : std::filesystem::directory_iterator(spec.labels))
    if (file.path().extension() == ".txt") names.push_back(file.path().filename());
  std::ranges::sort(names);
  return names;
}

}  // namespace

DetectorLog::DetectorLog(const DetectorLogSpec& spec) {
  for (const std::filesystem::path& name : sequence_files(spec)) {
    std::vector<KittiBox> detections;
    for (const std::filesystem::path& folder : spec.detections) {
      for (const KittiBox& box : read_kitti_boxes(folder / name))
        if (box.kind && box.score >= spec.min_score) detections.push_back(box);
    }
    add_sequence(read_kitti_boxes(spec.labels / name), detections);
  }
  double squares = 0;
  double count = 0;
  for (const auto& by_occlusion : looks_) {
    for (const std::vector<LoggedLook>& looks : by_occlusion[0]) {
      for (const LoggedLook& look : looks) {
        squares += norm_squared(look.error);
        count += look.detected ? 1 : 0;
      }
    }
  }
  if (count == 0) {
    throw Error("{}: no fully visible object has a detection with a score of at least {}",
                spec.labels.string(), spec.min_score);
  }
  sigma_m_ = static_cast<float>(std::sqrt(squares / count / 2));
  fill_sparse_bins();
}

void DetectorLog::add_sequence(const std::vector<KittiBox>& labels, const std::vector<KittiBox>& detections) {
  std::map<int, Frame> frames;
  for (const KittiBox& label : labels) frames[label.frame].labels.push_back(&label);
  for (const KittiBox& detection : detections) frames[detection.frame].detections.push_back(&detection);
  if (!frames.empty()) frames_ += frames.rbegin()->first - frames.begin()->first + 1;

  std::map<int, std::vector<std::pair<const KittiBox*, const KittiBox*>>> tracks;
  GhostChains chains(ghosts_);
  for (const auto& [number, frame] : frames) {
    const std::vector<const KittiBox*> matched = match(frame);
    for (std::size_t index = 0; index < matched.size(); ++index)
      tracks[frame.labels[index]->track].emplace_back(frame.labels[index], matched[index]);
    for (const KittiBox* detection : frame.detections)
      if (is_ghost(*detection, frame)) chains.add(*detection);
  }
  for (const auto& [track, history] : tracks) {
    for (const auto& [label, detection] : history) {
      const auto band = static_cast<std::size_t>(norm(label->position) / kBandM);
      const auto occlusion = static_cast<std::size_t>(label->occlusion);
      if (!label->kind || label->truncated || occlusion >= kOcclusions || band >= kBands) continue;
      looks_[group_of(*label->kind)][occlusion][band].push_back(detection ? look_at(*label, *detection)
                                                                          : LoggedLook{});
    }
  }
}

// A bin with few looks borrows from a harder one: the next band out, or for cyclists the pedestrians'.
void DetectorLog::fill_sparse_bins() {
  for (std::size_t group = kGroups; group-- > 0;) {
    for (std::size_t occlusion = 0; occlusion < kOcclusions; ++occlusion) {
      ByBand& bands = looks_[group][occlusion];
      for (std::size_t band = kBands; band-- > 0;) {
        if (bands[band].size() >= kFewestLooks) continue;
        bands[band].clear();
        if (band + 1 < kBands) bands[band] = bands[band + 1];
        if (group == kCyclists && bands[band].empty()) bands[band] = looks_[kPedestrians][occlusion][band];
      }
    }
  }
}

std::span<const LoggedLook> DetectorLog::looks(ObjectClass kind, float distance_m, float visible) const {
  const auto band = static_cast<std::size_t>(distance_m / kBandM);
  std::size_t occlusion = 0;
  while (occlusion < kOcclusions && visible < kVisibleAtLevel[occlusion]) ++occlusion;
  if (band >= kBands || occlusion == kOcclusions) return {};
  return looks_[group_of(kind)][occlusion][band];
}

}  // namespace harborline::sim
