#include "wire/packing.h"

#include "base/vectorised.h"
#include "wire/per_thread.h"

namespace harborline::wire {
namespace {

constexpr std::size_t kBlock = Columns::kBlockRows;
constexpr std::size_t kPlanes = 2 * kColumnCount;
static_assert(kMaxSceneObjects % kBlock == 0 && kBlock == sizeof(std::uint64_t));

using Plane = std::array<std::uint8_t, kMaxSceneObjects>;
using PlaneMask = std::uint32_t;

constexpr std::uint64_t kEvenBytes = 0x00FF00FF00FF00FF;
constexpr std::uint64_t kEvenPairs = 0x0000FFFF0000FFFF;
constexpr std::uint64_t kLowHalf = 0x00000000FFFFFFFF;

unsigned width_of(std::uint64_t block) {
  block |= block >> 32;
  block |= block >> 16;
  block |= block >> 8;
  return std::bit_width((block & 0xFF) << 1 | 1) - 1;  // The spare bit saves a branch on zero.
}

// Eight bytes of `width` bits each become 8 x `width` adjacent bits, by closing the gaps in three halvings.
std::uint64_t squeeze(std::uint64_t block, unsigned width) {
  block = (block & kEvenBytes) | (block >> 8 & kEvenBytes) << width;
  block = (block & kEvenPairs) | (block >> 16 & kEvenPairs) << 2 * width;
  return (block & kLowHalf) | (block >> 32) << 4 * width;
}

std::uint64_t spread(std::uint64_t bits, unsigned width) {
  const auto ones = [](unsigned count) { return (std::uint64_t{1} << count) - 1; };
  std::uint64_t mask = ones(4 * width);
  bits = (bits & mask) | (bits >> 4 * width & mask) << 32;
  mask = ones(2 * width) * 0x0000000100000001;
  bits = (bits & mask) | (bits >> 2 * width & mask) << 16;
  mask = ones(width) * 0x0001000100010001;
  return (bits & mask) | (bits >> width & mask) << 8;
}

std::size_t widths_size(std::size_t rows) { return (rows + 2 * kBlock - 1) / (2 * kBlock); }
std::size_t block_size(std::size_t rows_left, unsigned width) {
  return (std::min(rows_left, kBlock) * width + 7) / 8;
}

// Writes the blocks' widths, four bits each, and then the blocks. It may scribble one block past its end.
std::uint8_t* pack_plane(const Plane& plane, std::size_t rows, std::uint8_t* widths) {
  std::uint8_t* next = std::fill_n(widths, widths_size(rows), 0);
  for (std::size_t block = 0; block * kBlock < rows; ++block) {
    std::uint64_t bytes = 0;
    std::memcpy(&bytes, &plane[block * kBlock], kBlock);
    const unsigned width = width_of(bytes);
    widths[block / 2] |= width << block % 2 * 4;
    bytes = squeeze(bytes, width);
    std::memcpy(next, &bytes, kBlock);
    next += block_size(rows - block * kBlock, width);
  }
  return next;
}

void unpack_plane(Reader& reader, std::size_t rows, Plane& plane) {
  const ByteView widths = reader.take(widths_size(rows));
  if (!reader.ok()) return;
  const ByteView in = reader.rest();
  std::size_t used = 0;
  for (std::size_t block = 0; block * kBlock < rows; ++block) {
    const unsigned width = widths[block / 2] >> block % 2 * 4 & 0xF;
    const std::size_t size = block_size(rows - block * kBlock, width);
    if (width > 8 || used + size > in.size()) return reader.fail();
    std::uint64_t bits = 0;
    if (used + kBlock <= in.size()) [[likely]] {
      std::memcpy(&bits, &in[used], kBlock);
    } else {
      std::memcpy(&bits, in.data() + used, size);
    }
    bits = spread(bits, width);
    std::memcpy(&plane[block * kBlock], &bits, kBlock);
    used += size;
  }
  reader.take(used);
}

}  // namespace

HARBORLINE_VECTORISED void pack(const Columns& columns, Bytes& out) {
  const std::size_t rows = columns.rows();
  const std::size_t stride = columns.stride();
  if (rows == 0) return;
  auto& packed = per_thread<Bytes, struct PackedRoom>();  // Room for the worst case, which `out` would have
                                                          // to clear each time.
  packed.resize(std::max(packed.size(), sizeof(PlaneMask) + kPlanes * (stride + widths_size(rows)) + kBlock));
  std::uint8_t* next = &packed[sizeof(PlaneMask)];
  PlaneMask present = 0;
  Plane low;
  Plane high;
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    const std::uint16_t* values = columns[column];
    std::uint16_t any = 0;
    for (std::size_t row = 0; row < stride; ++row) {
      const std::uint16_t code = zigzag(values[row]);
      low[row] = static_cast<std::uint8_t>(code);
      high[row] = code >> 8;
      any |= code;
    }
    if (any & 0x00FF) next = pack_plane(low, rows, next);
    if (any & 0xFF00) next = pack_plane(high, rows, next);
    present |= ((any & 0x00FF ? 1U : 0U) | (any & 0xFF00 ? 2U : 0U)) << 2 * column;
  }
  std::memcpy(packed.data(), &present, sizeof present);
  out.insert(out.end(), packed.data(), next);
}

void unpack(Reader& reader, Columns& columns) {
  const std::size_t rows = columns.rows();
  if (rows == 0) return;
  PlaneMask present = 0;
  reader(present);
  if (present >> kPlanes != 0) reader.fail();
  Plane low;
  Plane high;
  const auto read_plane = [&](Plane& plane) {
    std::fill_n(plane.begin(), rows, 0);
    if (present & 1) unpack_plane(reader, rows, plane);
    present >>= 1;
  };
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    read_plane(low);
    read_plane(high);
    std::uint16_t* values = columns[column];
    for (std::size_t row = 0; row < rows; ++row) values[row] = unzigzag(low[row] | high[row] << 8);
  }
}

}  // namespace harborline::wire
