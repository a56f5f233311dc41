#include "fusion/shadows.h"

#include <bit>
#include <utility>

#include "base/ids.h"
#include "fusion/compass.h"
#include "fusion/packing.h"
#include "fusion/rays.h"
#include "fusion/vectorised.h"

namespace harborline::fusion {
namespace {

using namespace rays;
using Block = Shadows::Block;
constexpr std::size_t kLanes = Shadows::kLanes;

// An object with this share of another's height is no lower than it.
constexpr float kTallShare = 0.72F;
// Nor is one above this height and the sensor's: sensors that see a truck past any car may not past a van.
constexpr float kVanHeightM = 1.9F;
// Boxes are raised by this. A near one hides many times as much of a far object, and a far one little more.
constexpr float kHeightMarginM = 0.15F;

// Boxes whose rays are cast together. One box's steps each wait for the last, and different boxes' overlap.
constexpr std::size_t kBatch = 32;
constexpr float kDepthsPerM = 64;
constexpr std::uint16_t kNowhere = 0xFFFF;

std::uint16_t depth_of(float range_m) {
  return static_cast<int>(std::min(float{kNowhere}, range_m * kDepthsPerM));
}

void outline(Block& block) {
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    const Vec2 centre{block.x[lane], block.y[lane]};
    const Vec2 axis{block.axis_x[lane], block.axis_y[lane]};
    const float length = block.length[lane];
    const float width = block.width[lane];
    const float margin = block.margin[lane];
    block.half_length[lane] = length / 2 + margin + block.overhang[lane];
    block.half_width[lane] = width / 2 + margin;
    block.radius[lane] = block.matter[lane] == raw(Matter::kVehicle) ? (length + width) / 4 + margin : 0;

    const Vec2 side = Vec2{centre.y, -centre.x} * (1 / norm(centre));
    const Vec2 flank{axis.y, -axis.x};
    const Vec2 diagonal = axis * std::copysign(length / 2, dot(axis, side)) +
                          flank * std::copysign(width / 2, dot(flank, side)) + side * (margin / 2);
    block.diagonal_x[lane] = diagonal.x;
    block.diagonal_y[lane] = diagonal.y;
    const float longest = std::max(norm_squared(centre + diagonal * share_of(0)),
                                   norm_squared(centre + diagonal * share_of(kRays - 1)));
    block.deepest[lane] = depth_of(std::sqrt(longest) + kOvershootM);
  }
}

void take_bearings(Block& block) {
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    const Vec2 centre{block.x[lane], block.y[lane]};
    const Vec2 axis{block.axis_x[lane], block.axis_y[lane]};
    const float half_length = block.half_length[lane];
    const float half_width = block.half_width[lane];
    const float radius = block.radius[lane];
    const float range = norm(centre) + 0.01F;
    const float along = dot(centre, axis);
    const float across = cross(centre, axis);
    const float near_m =
        norm({std::max(std::abs(along) - half_length, 0.0F), std::max(std::abs(across) - half_width, 0.0F)});
    // Two neighbouring corners, to the right of and beyond the centre. The other two mirror them.
    const Vec2 lengthwise = Vec2{-across, along} * (half_length / range);
    const Vec2 crosswise = Vec2{along, across} * (half_width / range);
    const Vec2 a = lengthwise + crosswise;
    const Vec2 b = lengthwise - crosswise;
    const float one = turns_of(a.x, range + a.y);
    const float two = turns_of(b.x, range + b.y);
    const float three = turns_of(-a.x, range - a.y);
    const float four = turns_of(-b.x, range - b.y);
    const float wide = turns_of(radius, std::max(range - radius, 0.0F));
    const float first = std::min(std::min(std::min(one, two), std::min(three, four)), -wide);
    const float last = std::max(std::max(std::max(one, two), std::max(three, four)), wide);
    block.first[lane] =
        static_cast<int>((turns_of(centre.x, centre.y) + first + 2) * Shadows::kBearingsPerTurn);
    block.span[lane] = static_cast<int>((near_m > 0 ? last - first : 1) * (Shadows::kBearingsPerTurn - 1));
    block.nearest[lane] = depth_of(block.matter[lane] == raw(Matter::kNone) ? kMaxCoordinateM : near_m);
  }
}

HARBORLINE_VECTORISED void project_blocks(std::span<Block> blocks) {
  for (Block& block : blocks) {
    outline(block);
    take_bearings(block);
  }
}

// Those boxes of a few blocks that share a box's bearings, and have yet to cast their shadows on it.
class InTheWay {
 public:
  static constexpr std::size_t kBlocks = 8;

  struct Place {
    std::uint32_t block;
    std::uint32_t lane;
  };

  void find(std::span<const Block> blocks, const Block& own, std::size_t own_lane) {
    const std::uint16_t first = own.first[own_lane];
    const std::uint16_t span = own.span[own_lane];
    const std::uint16_t depth = own.deepest[own_lane];
    Block::Lanes<std::uint16_t> bits{};
    std::uint16_t bit = 1;
    std::uint64_t own_bit = 0;
    for (const Block& block : blocks) {
      for (std::size_t lane = 0; lane < kLanes; ++lane) {
        const std::uint16_t overlaps =
            ((static_cast<std::uint16_t>(block.first[lane] - first) <= span) |
             (static_cast<std::uint16_t>(first - block.first[lane]) <= block.span[lane])) &
            (block.nearest[lane] < depth);
        bits[lane] |= -overlaps & bit;
      }
      own_bit |= &block == &own ? bit : 0;
      bit <<= 1;
    }
    Block::Lanes<std::uint8_t> bytes;
    std::ranges::copy(bits, bytes.begin());
    words_ = std::bit_cast<Words>(bytes);
    words_[own_lane / 8] &= ~(own_bit << own_lane % 8 * 8);
    filled_ = (words_[0] != 0) | (words_[1] != 0) << 1 | (words_[2] != 0) << 2 | (words_[3] != 0) << 3;
  }

  bool empty() const { return filled_ == 0; }

  Place take() {
    const unsigned word = std::countr_zero(filled_);
    const unsigned bit = 64 * word + std::countr_zero(words_[word]);
    words_[word] &= words_[word] - 1;
    filled_ &= filled_ - (words_[word] == 0);
    return {bit % 8, bit / 8};
  }

 private:
  using Words = std::array<std::uint64_t, 4>;

  Words words_;      // A byte for each lane, and in it a bit for each block.
  unsigned filled_;  // A bit for each word that has any.
};

// A box at which rays are being cast.
struct Subject {
  Rays rays;
  InTheWay in_the_way;
  float squared_range_m;
  float tall_m;
  float levels_per_m;
};

Occluder occluder_of(const Block& block, std::size_t lane, const Subject& subject, float sensor_height_m) {
  const Vec2 centre{block.x[lane], block.y[lane]};
  // Some sensors order objects by their centres, so a long one is hidden by those that stand along it.
  const bool nearer =
      (block.matter[lane] != raw(Matter::kWall)) & (norm_squared(centre) < subject.squared_range_m);
  // By the sign's bit, since the compiler would branch on a comparison.
  const int copies =
      1 | std::bit_cast<std::uint32_t>(subject.tall_m - block.height[lane]) >> 31 << kTallShift;
  return {centre.x,
          centre.y,
          block.axis_x[lane],
          block.axis_y[lane],
          block.half_length[lane],
          block.half_width[lane],
          block.radius[lane],
          block.height[lane] + kHeightMarginM - sensor_height_m,
          std::bit_cast<float>(std::bit_cast<std::int32_t>(std::numeric_limits<float>::max()) * nearer),
          copies * (kBox + (kPerson - kBox) * (block.matter[lane] == raw(Matter::kPerson))),
          copies * kWide * nearer};
}

// Some of a batch's subjects, by their places in it.
class Shortlist {
 public:
  void add_if(bool wanted, std::uint32_t index) {
    indexes_[count_] = index;
    count_ += wanted;
  }
  // Empties the list. While going through the result, add no more than have been passed.
  std::span<const std::uint32_t> take() { return std::span(indexes_).first(std::exchange(count_, 0)); }

 private:
  std::array<std::uint32_t, kBatch + 1> indexes_;
  std::size_t count_ = 0;
};

HARBORLINE_VECTORISED void expose_batch(std::span<const Block> blocks, std::span<const std::uint16_t> boxes,
                                        const Accounts& accounts, float sensor_height_m, Exposure* out) {
  std::array<Subject, kBatch> subjects;
  Shortlist showing;
  Shortlist shading;
  for (std::uint32_t index = 0; index < boxes.size(); ++index) {
    const Block& block = blocks[boxes[index] / kLanes];
    const std::size_t lane = boxes[index] % kLanes;
    Subject& subject = subjects[index];
    const Vec2 centre{block.x[lane], block.y[lane]};
    aim(subject.rays, centre, {block.diagonal_x[lane], block.diagonal_y[lane]});
    subject.squared_range_m = norm_squared(centre);
    subject.tall_m = std::min(kTallShare * block.height[lane], std::max(kVanHeightM, sensor_height_m));
    subject.levels_per_m = kWhole / block.height[lane];
    showing.add_if(true, index);
  }
  // Apart from the work on them, which would otherwise wait to learn where each is listed.
  const auto sort = [&](std::uint32_t index, bool shows) {
    const bool done = subjects[index].in_the_way.empty();
    showing.add_if(shows & done, index);
    shading.add_if(shows & !done, index);
  };
  for (std::size_t first = 0; first < blocks.size(); first += InTheWay::kBlocks) {
    const auto some = blocks.subspan(first, std::min(InTheWay::kBlocks, blocks.size() - first));
    auto indexes = showing.take();
    for (const std::uint32_t index : indexes)
      subjects[index].in_the_way.find(some, blocks[boxes[index] / kLanes], boxes[index] % kLanes);
    for (const std::uint32_t index : indexes) sort(index, true);
    // Each pass casts one more shadow on every box that is neither hidden nor done.
    while (!(indexes = shading.take()).empty()) {
      for (const std::uint32_t index : indexes) {
        Subject& subject = subjects[index];
        const auto [block, lane] = subject.in_the_way.take();
        shade(subject.rays, occluder_of(some[block], lane, subject, sensor_height_m), sensor_height_m,
              subject.levels_per_m);
      }
      for (const std::uint32_t index : indexes) sort(index, may_show(subjects[index].rays));
    }
  }
  for (const std::uint32_t index : showing.take()) sum_up(subjects[index].rays, accounts, out[index]);
}

}  // namespace

void Shadows::clear(std::size_t room) {
  count_ = 0;
  blocks_.resize(std::max(blocks_.size(), room / kLanes + 1));
}

void Shadows::project(float sensor_height_m) {
  sensor_height_m_ = sensor_height_m;
  std::ranges::fill(std::span(blocks_[count_ / kLanes].matter).subspan(count_ % kLanes), raw(Matter::kNone));
  project_blocks(used());
}

void Shadows::expose(std::span<const std::uint16_t> boxes, Optics optics, std::vector<Exposure>& out) {
  out.assign(boxes.size(), {});
  const Accounts accounts(optics);
  for (std::size_t first = 0; first < boxes.size(); first += kBatch) {
    expose_batch(used(), boxes.subspan(first, std::min(kBatch, boxes.size() - first)), accounts,
                 sensor_height_m_, &out[first]);
  }
}

}  // namespace harborline::fusion
