// One make's reports, and those of the witnesses around them, in a temporary file that has no name.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "base/file.h"
#include "calibrate/driving_time.h"
#include "city/plane.h"
#include "model/report.h"

namespace harborline::proving {

class Sample {
 public:
  // If `recording` is given, the sample begins with what that file has, and adds to it all that it keeps.
  Sample(Plane plane, MakeId make, const std::filesystem::path& recording = {});

  // In order of arrival. It drops another make's report from where none of this one has just been.
  void add(const RecordedReport& recorded);
  // It shows its progress on standard error.
  void read(const std::function<void(RecordedReport)>& take);

  bool has_heard_the_make() const { return !senders_.empty(); }
  Duration driven() const { return driven_; }  // By the make's vehicles, with witnesses or without.
  std::uint64_t bytes() const { return bytes_; }

 private:
  bool keep(const RecordedReport& recorded);

  using Cell = std::pair<int, int>;
  struct Sender {
    WallTime last;
    calibrate::DrivingTime driving;
  };

  Plane plane_;
  MakeId make_;
  FileHandle file_;
  FileHandle recording_{nullptr, std::fclose};
  absl::flat_hash_map<Cell, WallTime> visited_;
  absl::flat_hash_map<std::string, Sender> senders_;
  Duration driven_{};
  std::uint64_t bytes_ = 0;
  int passes_ = 0;
};

}  // namespace harborline::proving
