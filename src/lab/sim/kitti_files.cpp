#include "sim/kitti_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "records/line_reader.h"

namespace harborline::sim {
namespace {

constexpr float kMaxValue = 1e6F;

class Columns {
 public:
  explicit Columns(const records::Line& line)
      : line_(line),
        cells_(absl::StrSplit(std::string(line.text), absl::ByAnyChar(", \t"), absl::SkipWhitespace())) {}

  std::size_t size() const { return cells_.size(); }
  std::string word(std::size_t column) const { return absl::AsciiStrToLower(cells_[column]); }
  float number(std::size_t column) const {
    float value = 0;
    if (!absl::SimpleAtof(cells_[column], &value) || !(std::abs(value) <= kMaxValue))
      throw line_.broken(fmt::format("column {} is not a number of up to a million", column + 1));
    return value;
  }
  int whole(std::size_t column) const { return static_cast<int>(number(column)); }

 private:
  const records::Line& line_;
  std::vector<std::string> cells_;
};

std::optional<ObjectClass> class_called(std::string_view name) {
  if (name == "pedestrian" || name == "1") return ObjectClass::kPedestrian;
  if (name == "car" || name == "2") return ObjectClass::kCar;
  if (name == "cyclist" || name == "3") return ObjectClass::kCyclist;
  return std::nullopt;
}

// The camera's y points down, so a turn about it is clockwise from above. At zero the box faces right.
void read_geometry(const Columns& columns, std::size_t image, std::size_t solid, KittiBox& box) {
  box.image_low = {columns.number(image), columns.number(image + 1)};
  box.image_high = {columns.number(image + 2), columns.number(image + 3)};
  box.size = {columns.number(solid + 2), columns.number(solid + 1), columns.number(solid)};
  box.position = {columns.number(solid + 3), columns.number(solid + 5)};
  box.heading_deg = 90 + columns.number(solid + 6) / kRadiansPerDegree;
}

KittiBox box_in(const records::Line& line) {
  const Columns columns(line);
  if (columns.size() != 15 && columns.size() < 17)
    throw line.broken(fmt::format("{} columns, where KITTI has 17 or 18 and AB3DMOT has 15", columns.size()));
  KittiBox box{.frame = columns.whole(0)};
  if (box.frame < 0) throw line.broken("the frame's number is negative");
  if (columns.size() == 15) {
    box.kind = class_called(columns.word(1));
    box.score = columns.number(6);
    read_geometry(columns, 2, 7, box);
    return box;
  }
  box.track = columns.whole(1);
  box.kind = class_called(columns.word(2));
  box.dont_care = columns.word(2) == "dontcare";
  box.truncated = columns.number(3) > 0;
  box.occlusion = columns.whole(4);
  box.score = columns.size() > 17 ? columns.number(17) : INFINITY;
  read_geometry(columns, 6, 10, box);
  return box;
}

}  // namespace

std::vector<KittiBox> read_kitti_boxes(const std::filesystem::path& file) {
  records::LineReader lines(file);
  std::vector<KittiBox> boxes;
  while (const std::optional<records::Line> line = lines.next()) boxes.push_back(box_in(*line));
  return boxes;
}

}  // namespace harborline::sim
