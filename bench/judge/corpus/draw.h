// Which recordings a corpus has. A split and a number decide all of one.
#pragma once

#include <map>

#include "evaluate/recording.h"

namespace harborline::corpus {

// Trees and bars are fitted to the first, and models are compared on the second. Nothing may be fitted to the
// rest. Only the fourth comes from the validation generator, and only the last has a real detector's errors.
enum class Split : std::uint8_t { kTraining, kTrial, kTest, kValidation, kReal };
inline constexpr auto kSplitNames =
    std::to_array<std::string_view>({"training", "trial", "test", "validation", "real"});

// Each split has so many seeds of its own, far above those of the other benchmarks.
inline constexpr std::uint64_t kSeedsOfASplit = 1'000'000'000;

struct Draw {
  evaluate::Order order;
  bool in_a_square = false;                 // It then comes from no generator of streets.
  bool unnamed = false;                     // Nobody is enrolled with a make, so unlike sensors pass for one.
  std::map<std::string, std::string> tags;  // To group results by.
};

// Only the last split needs `kitti`, a checkout of AB3DMOT.
Draw draw(Split split, std::uint64_t number, const std::filesystem::path& kitti = {});

// The recording, with the draw's weather and enrolment applied.
std::unique_ptr<evaluate::Recording> open(const Draw& draw);

}  // namespace harborline::corpus
