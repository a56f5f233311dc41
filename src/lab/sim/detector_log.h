// What a real detector got right and wrong, found by matching its output with the labels of the same drives.
#pragma once

#include <array>
#include <span>

#include "sim/kitti_files.h"
#include "sim/scenario.h"

namespace harborline::sim {

// One frame of one labelled object, or of one ghost.
struct LoggedLook {
  bool detected = false;
  bool confused = false;  // It was given `shown`, which is not its class.
  ObjectClass shown{};
  Vec2 error;  // x is to the right of the line of sight, and y is along it.
  float heading_error_deg = 0;
  Size scale{1, 1, 1};  // Of the true size.
  float confidence = 0;
};

// Detections of nothing that follow each other at one place, with the pauses between them.
struct LoggedGhost {
  ObjectClass kind{};
  Vec2 position;  // Where it began: x to the right and y ahead.
  float heading_deg = 0;
  Size size;
  std::vector<LoggedLook> looks;
};

class DetectorLog {
 public:
  // KITTI is labelled in its camera's view alone.
  static constexpr float kLabelledFovDeg = 81;

  // Throws Error if a file is missing or broken, or if no labelled object was ever detected.
  explicit DetectorLog(const DetectorLogSpec& spec);

  // The looks at objects of this class, range and occlusion, object after object and each in order of time.
  // Empty where the log has too few to say, which is where objects are too far or hidden to be labelled.
  std::span<const LoggedLook> looks(ObjectClass kind, float distance_m, float visible) const;
  const std::vector<LoggedGhost>& ghosts() const { return ghosts_; }
  float ghosts_per_frame() const { return static_cast<float>(ghosts_.size()) / static_cast<float>(frames_); }
  // Of the position error, on each axis.
  float sigma_m() const { return sigma_m_; }

 private:
  static constexpr std::size_t kGroups = 3;  // Motor vehicles, cyclists and pedestrians.
  static constexpr std::size_t kOcclusions = 3;
  static constexpr std::size_t kBands = 8;
  static constexpr float kBandM = 10;
  using ByBand = std::array<std::vector<LoggedLook>, kBands>;

  void add_sequence(const std::vector<KittiBox>& labels, const std::vector<KittiBox>& detections);
  void fill_sparse_bins();

  std::array<std::array<ByBand, kOcclusions>, kGroups> looks_;
  std::vector<LoggedGhost> ghosts_;
  std::size_t frames_ = 0;
  float sigma_m_ = 0;
};

}  // namespace harborline::sim
