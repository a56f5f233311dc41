/* Harborline's client for vehicles, in C99. Units are metres, seconds and degrees. Positions are WGS84, and
 * headings run clockwise from true north. Every function is safe across threads. */
#ifndef HARBORLINE_CLIENT_H
#define HARBORLINE_CLIENT_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

enum hl_class { HL_UNKNOWN, HL_CAR, HL_TRUCK, HL_BUS, HL_MOTORCYCLE, HL_CYCLIST, HL_PEDESTRIAN };
enum hl_status { HL_UNVERIFIED, HL_VERIFIED, HL_REFUTED };
/* The bits of hl_borne_out. */
enum hl_field { HL_FIELD_CLASS = 1, HL_FIELD_SIZE = 2, HL_FIELD_HEADING = 4, HL_FIELD_VELOCITY = 8 };
/* The bits of what hl_open_asking asks for. */
enum hl_ask { HL_ASK_BORNE_OUT = 1, HL_ASK_GROUND = 2 };

/* For a vehicle that doesn't know its own. Any heading outside -360 to 360 means the same. */
#define HL_UNKNOWN_HEADING 3601.0F
#define HL_UNKNOWN_SPEED 16383.0F

/* All zeros are the defaults. */
struct hl_options {
  bool uncertainty;       /* Ask for each object's, for hl_sigma. */
  const char* frame_file; /* Keeps frames rising across restarts. NULL puts it beside the credentials. */
};

/* Start from hl_default_detection(). */
struct hl_detection {
  bool has_id, has_velocity, has_heading;
  uint32_t id;           /* The sender's own track number. */
  uint32_t kind;         /* An hl_class. */
  float east, north;     /* Its centre, from the vehicle's reported position. */
  float v_east, v_north; /* Over the ground. */
  float heading;
  float length, width, height; /* Zero takes its class's. */
  float sigma;                 /* Of east and north. */
  float confidence;            /* 0 to 1. */
};

/* Start from hl_default_report(). */
struct hl_report {
  double time; /* When the list was measured, in Unix seconds. */
  double lat, lon;
  float heading, speed;
  float sigma;                 /* Of the position. */
  float length, width, height; /* Zero takes a car's. */
  float range, fov;            /* What the sensors cover, centred on the heading. */
  const struct hl_detection* objects;
  size_t object_count; /* At most 255. */
};

struct hl_object {
  uint32_t id;
  uint32_t kind;   /* An hl_class. */
  uint32_t status; /* An hl_status. */
  uint32_t witnesses;
  double lat, lon;
  float v_east, v_north;
  float heading;
  float length, width, height;
  float existence; /* 0 to 1. */
  float age;       /* From when a vehicle last saw it to the scene's time. */
};

struct hl_scene {
  const char* segment;
  uint64_t frame; /* Above that of every earlier scene of the segment. */
  double time;    /* The instant that the positions describe, in Unix seconds. */
  bool degraded;  /* Made without trust. */
  bool truncated; /* Overload or a fault may have left objects out. */
  const struct hl_object* objects;
  size_t object_count;
};

struct hl_place {
  double lat, lon;
};

struct hl_client;

struct hl_detection hl_default_detection(void);
struct hl_report hl_default_report(void);

/* Takes the path of the credentials that enrolment wrote. NULL on failure. */
struct hl_client* hl_open(const char* credentials);
struct hl_client* hl_open_with(const char* credentials, const struct hl_options* options);
/* `asks` is a sum of hl_ask, and `options` may be NULL. The two above ask for HL_ASK_BORNE_OUT. */
struct hl_client* hl_open_asking(const char* credentials, const struct hl_options* options, uint32_t asks);
/* No other call on the client may be running. Its scenes stay valid. */
void hl_close(struct hl_client* client);

/* Sends at once, and keeps no pointer. False for a report that no node would accept. */
bool hl_submit(struct hl_client* client, const struct hl_report* report);
/* The same, and says what the sender itself is. `kind` is an hl_class, and HL_UNKNOWN leaves it to its size.
 */
bool hl_submit_as(struct hl_client* client, const struct hl_report* report, uint32_t kind);
/* The newest scene that hasn't been read, or NULL if none comes within `timeout`. Free it with hl_free. */
const struct hl_scene* hl_read(struct hl_client* client, double timeout);
/* From the next report on, scenes have only the objects that may reach to within `radius` of the vehicle.
 * Zero gives whole scenes again. False unless it is from 0 to 10,000. */
bool hl_crop(struct hl_client* client, double radius);
/* Scenes come at most this often. Zero gives one for each report again. False for under one a minute. */
bool hl_limit_rate(struct hl_client* client, double scenes_per_second);
/* Why a node refused a report, if one has since the last scene, or else NULL. */
const char* hl_refusal(const struct hl_client* client);
/* Whether this vehicle has a flag that waits for an operator, as a node last said. */
bool hl_held(const struct hl_client* client);

/* The standard deviation of an object's position, on each axis. Zero unless the options asked for it. */
float hl_sigma(const struct hl_scene* scene, size_t index);
/* The hl_field bits of those of an object's fields that witnesses bear out. The rest may be guesses. Zero
 * if hl_open_asking did not ask for it. */
uint32_t hl_borne_out(const struct hl_scene* scene, size_t index);

/* Whether two or more independent witnesses could see a person on all of the polygon, and list nothing there.
 * One corner is a point, and two are a line. Nothing is clear in a scene that is now stale, or is degraded or
 * truncated, or unless hl_open_asking asked for HL_ASK_GROUND. */
bool hl_is_clear(const struct hl_scene* scene, const struct hl_place* corners, size_t corner_count);
/* At least how many could at that place, up to 3. It is 0 in such a scene. */
uint32_t hl_witnesses_at(const struct hl_scene* scene, double lat, double lon);

/* Both are judged at the call, so ask just before acting on the scene. */
double hl_age(const struct hl_scene* scene); /* Since the report that it answers was submitted. */
bool hl_stale(const struct hl_scene* scene); /* Over 150 ms old, or marked so by the node. */
void hl_free(const struct hl_scene* scene);

/* Why this thread's last hl_open, hl_submit, hl_crop or hl_limit_rate failed. */
const char* hl_error(void);

#ifdef __cplusplus
}
#endif

#endif
