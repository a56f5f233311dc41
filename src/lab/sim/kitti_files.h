// Reads the labels and detections of KITTI's tracking benchmark.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "model/object_class.h"

namespace harborline::sim {

struct KittiBox {
  int frame = 0;
  int track = -1;
  // Empty for a van, a tram, a seated person and the like, which a detector may list or not.
  std::optional<ObjectClass> kind;
  bool dont_care = false;  // A part of the image that nobody labelled.
  bool truncated = false;
  int occlusion = 0;  // 0 fully visible, 1 partly hidden, 2 largely hidden, 3 unknown.
  Vec2 image_low;     // Pixels.
  Vec2 image_high;
  Size size;
  Vec2 position;  // x is to the camera's right and y is ahead.
  float heading_deg = 0;
  float score = 0;
};

// A line has KITTI's 17 columns and perhaps a score, or the 15 comma-separated ones of AB3DMOT's detections.
// Throws Error, naming the file, the line and the cause.
std::vector<KittiBox> read_kitti_boxes(const std::filesystem::path& file);

}  // namespace harborline::sim
