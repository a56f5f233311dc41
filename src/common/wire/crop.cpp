#include "wire/crop.h"

#include "base/vectorised.h"

namespace harborline::wire {
namespace {

// By which rounding may have moved a window's centre and an object apart.
constexpr float kRoundingM = 0.8F;

template <class Value>
void gather(const Value* from, std::span<const std::uint16_t> rows, Value* to) {
  for (const std::uint16_t row : rows) *to++ = from[row];
}

template <class Value>
void gather(const std::vector<Value>& from, std::span<const std::uint16_t> rows, std::vector<Value>& to) {
  to.resize(from.empty() ? 0 : rows.size());
  gather(from.data(), rows.first(to.size()), to.data());
}

}  // namespace

Window window_round(Vec2 place, std::uint16_t radius_m) {
  return {static_cast<std::int32_t>(std::lrint(place.x)), static_cast<std::int32_t>(std::lrint(place.y)),
          radius_m};
}

HARBORLINE_VECTORISED void crop(const Frame& whole, const Window& window, Frame& part) {
  const Columns& columns = whole.columns;
  const std::size_t all = columns.rows();
  const Vec2 centre{static_cast<float>(window.x_m), static_cast<float>(window.y_m)};
  const float radius_m = static_cast<float>(window.radius_m) + kRoundingM;
  std::array<std::uint32_t, kMaxSceneObjects> is_near;
  for (std::size_t row = 0; row < all; ++row) {
    const auto value = [&](Column column) {
      return static_cast<float>(static_cast<std::int16_t>(columns[column][row]));
    };
    const float x = (value(kXHigh) * 0x10000 + value(kXLow)) * (1 / kPositionStepsPerM) - centre.x;
    const float y = (value(kYHigh) * 0x10000 + value(kYLow)) * (1 / kPositionStepsPerM) - centre.y;
    const float reach_m =
        radius_m +
        std::sqrt(value(kLength) * value(kLength) + value(kWidth) * value(kWidth)) * (0.5F / kSizeStepsPerM);
    is_near[row] = x * x + y * y <= reach_m * reach_m ? 1 : 0;
  }
  std::array<std::uint16_t, kMaxSceneObjects> near;
  std::size_t count = 0;
  for (std::size_t row = 0; row < all; count += is_near[row++]) near[count] = row;

  const auto rows = std::span(near).first(count);
  part.head = whole.head;
  part.columns.reset(count);
  for (std::size_t column = 0; column < kColumnCount; ++column)
    gather(columns[column], rows, part.columns[column]);
  gather(whole.ids, rows, part.ids);
  gather(whole.sigmas, rows, part.sigmas);
  gather(whole.borne_out, rows, part.borne_out);
}

}  // namespace harborline::wire
