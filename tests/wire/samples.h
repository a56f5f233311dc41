// Seeded reports, scenes and keys for the wire's and the client's tests.
#pragma once

#include <random>

#include "wire/credentials.h"
#include "wire/responder.h"

namespace harborline::samples {

inline constexpr LatLon kOrigin{53.54, 9.97};
inline constexpr WallTime kNoon{1'799'150'000s};

inline wire::SecretKey key(std::uint8_t number) { return {{1, 2, number}}; }
inline const wire::SigningKey& authority() {
  static const wire::SigningKey signer({7});
  return signer;
}

inline std::optional<Identity> as_certified(const wire::Certificate& certificate) {
  return certificate.identity;
}

inline wire::Contact contact(std::uint8_t node) {
  return {NodeId{node}, {.port = node}, key(node).public_key()};
}

inline wire::Credentials credentials(std::string_view name, std::vector<wire::Contact> seeds = {contact(0)}) {
  return wire::make_credentials(authority(), {vehicle_id(name), group_id("fleet", name)},
                                {{9, 9, static_cast<std::uint8_t>(raw(vehicle_id(name)))}}, std::move(seeds));
}

inline float between(std::mt19937_64& random, float low, float high) {
  return std::uniform_real_distribution(low, high)(random);
}

// Every optional field is there, at its widest.
inline Report report(std::size_t objects, std::uint64_t seed = 1) {
  std::mt19937_64 random(seed);
  const auto any = [&](float low, float high) { return between(random, low, high); };
  Report report{kNoon, kOrigin, any(0, 359), any(-5, 30), 0.4F, {4.5F, 1.8F, 1.5F}, 80, 120};
  while (report.objects.size() < objects) {
    report.objects.push_back({static_cast<std::uint32_t>(random() | 0x10000),
                              static_cast<ObjectClass>(random() % kObjectClassCount),
                              {any(-600, 600), any(-600, 600)},
                              Vec2{any(-150, 150), any(-150, 150)},
                              any(0, 359),
                              {any(1, 100), any(1, 3), any(1, 4)},
                              any(0, 3),
                              any(0, 1)});
  }
  return report;
}

// Objects that move, jitter, come and go, about as a busy street's do.
class Street {
 public:
  Street(std::size_t objects, std::uint64_t seed, Vec2 centre = {}) : random_(seed), centre_(centre) {
    scene_.time = kNoon;
    while (scene_.objects.size() < objects) add_object();
  }

  const Scene& advance(Duration step) {
    const auto step_s = static_cast<float>(seconds(step));
    scene_.frame = FrameNumber{raw(scene_.frame) + 1};
    scene_.time += step;
    for (SceneObject& object : scene_.objects) {
      object.position += object.velocity * step_s + jitter(0.05F);
      object.velocity += jitter(0.1F);
      object.heading_deg = std::fmod(object.heading_deg + between(random_, 359, 361), 360.0F);
      object.age_s = between(random_, 0, 0.1F);
    }
    std::size_t gone =
        std::erase_if(scene_.objects, [&](const SceneObject&) { return between(random_, 0, 10) < step_s; });
    for (; gone > 0; --gone) add_object();
    return scene_;
  }
  Scene& scene() { return scene_; }

 private:
  Vec2 jitter(float reach) { return {between(random_, -reach, reach), between(random_, -reach, reach)}; }

  void add_object() {
    const auto kind = static_cast<ObjectClass>(random_() % kObjectClassCount);
    const SceneObject object{ObjectId{static_cast<std::uint32_t>(random_() % 1'000'000)},
                             kind,
                             static_cast<Status>(random_() % 3),
                             static_cast<std::uint8_t>(random_()),
                             centre_ + jitter(250),
                             jitter(15),
                             between(random_, 0, 359),
                             typical_size(kind),
                             between(random_, 0, 1)};
    const auto place = std::ranges::lower_bound(scene_.objects, object.id, {}, &SceneObject::id);
    if (place == scene_.objects.end() || place->id != object.id) scene_.objects.insert(place, object);
  }

  std::mt19937_64 random_;
  Vec2 centre_;
  Scene scene_;
};

}  // namespace harborline::samples
